/** @file Prices a chosen file, and finds what its user should know before it is stored. */

import { fetchJson, listFiles } from "./api.js";
import { computeFileId } from "./file-id.js";
import { formatDate, formatSize } from "./format.js";
import { computeStoredSize, hasPrivatePrefix } from "./private.js";
import { lacksScope, session } from "./session.js";
import { computeSha256 } from "./sha256.js";

/** Upper bounds from "What it costs" in docs/guide/catalog.md, in bytes. Metadata is at most a content type. */
const [ENTRY_BYTES, HEAD_BYTES, RECORD_BYTES] = [512, 5000, 330];
const ENTRIES_PER_CHECKPOINT = 64;
/** A larger file takes over four seconds to hash, so it is recognized only under its own name. */
const MAX_HASHED_BYTES = 128 << 20;
/** @type {WeakMap<File, string>} */
const fileIds = new WeakMap();
/** The bytes that a commit and later merges write for each new byte. */
const WRITE_AMPLIFICATION = 13;
const STANDALONE_PRICE_DIVISOR = 8;

/**
 * A file with an `objection` cannot be stored. One with a `question` is stored only after a confirmation.
 * `replaces` is the id of the file that has the name, or "none". It is absent if that is unknown.
 * `expiresAt` is the end of the term of a deal that is reused.
 * @typedef {{price: number, remark?: string, question?: string, objection?: string, replaces?: string,
 *   isPrivate?: boolean, fileId?: string, expiresAt?: string}} Quote
 */

/**
 * Returns the most that recording `paths` can cost: a standalone entry each, their checkpoints, and merges.
 * @param {string[]} paths
 * @param {import("./api.js").Prices} prices
 */
export function computeMaxNamePrice(paths, prices) {
  const pathBytes = new TextEncoder().encode(paths.join("")).length;
  const recordBytes = paths.length * RECORD_BYTES + 2 * pathBytes;
  const byteCount = paths.length * ENTRY_BYTES + pathBytes + WRITE_AMPLIFICATION * recordBytes;
  const entryPrice = Math.ceil(prices.price_per_file / STANDALONE_PRICE_DIVISOR);
  const checkpointPrice = prices.price_per_file + prices.price_per_byte * HEAD_BYTES;
  const checkpointCount = Math.ceil((paths.length - 1) / ENTRIES_PER_CHECKPOINT) + 1;
  return paths.length * entryPrice + checkpointCount * checkpointPrice + prices.price_per_byte * byteCount;
}

/**
 * A deal is reused only in the first half of its term, and while a copy can be read.
 * @param {{file_id: string, expires_at: string | null}} file
 * @param {import("./api.js").Prices} prices
 * @param {import("./api.js").RequestOptions} options
 */
async function isDealReused(file, prices, options) {
  if (!(Date.parse(file.expires_at ?? "") - Date.now() > prices.retention_ms / 2)) return false;
  /** @type {import("./api.js").FileStatus | null} */
  const status = await fetchJson(`v1/files/${file.file_id}/status`, options).catch(() => null);
  return status?.availability === "available" || status?.availability === "withheld";
}

/** @type {(expiresAt: string | null, text: string) => Quote} */
function quoteReusedDeal(expiresAt, text) {
  return { price: 0, remark: `${text}, until ${formatDate(expiresAt ?? "")}`, expiresAt: expiresAt ?? undefined };
}

/**
 * Looks for a public file's content under the account's other paths. The gateway alone knows a private file's id.
 * @param {File} file
 * @param {import("./api.js").Prices} prices
 * @param {import("./api.js").RequestOptions} options
 * @returns {Promise<Partial<Quote>>}
 */
async function quoteContent(file, prices, options) {
  if (file.size > MAX_HASHED_BYTES) return {};
  const fileId = fileIds.get(file) ?? (await computeFileId(file, options.signal));
  fileIds.set(file, fileId);
  const page = await listFiles({ search: fileId, limit: "1" }, options).catch(() => null);
  const expiresAt = (page?.files[0] ?? page?.former_file)?.expires_at ?? null;
  const isReused = await isDealReused({ file_id: fileId, expires_at: expiresAt }, prices, options);
  return { fileId, ...(isReused && quoteReusedDeal(expiresAt, "already stored under another name")) };
}

/**
 * @param {File} file
 * @param {string} path
 * @param {boolean} isMarkedPrivate
 * @param {import("./api.js").Prices} prices
 * @param {import("./api.js").RequestOptions} options
 * @returns {Promise<Quote>}
 */
export async function quoteFile(file, path, isMarkedPrivate, prices, options) {
  const isPrivate = isMarkedPrivate || hasPrivatePrefix(path);
  return { ...(await quoteStoredFile(file, path, isPrivate, prices, options)), isPrivate };
}

/** @type {typeof quoteFile} */
async function quoteStoredFile(file, path, isPrivate, prices, options) {
  const storedSize = isPrivate ? computeStoredSize(file.size) : file.size;
  const price = prices.price_per_file + prices.price_per_byte * storedSize;
  if (storedSize > prices.max_file_bytes) {
    return { price, objection: `The limit for one file is ${formatSize(prices.max_file_bytes)}. Split this one.` };
  }
  if (path.split("/").some((component) => ["", ".", ".."].includes(component))) {
    return { price, objection: "Change the name or the folder: no part between slashes may be empty, “.” or “..”." };
  }
  if (lacksScope("write")) return { price, objection: "Your access token does not allow storing files." };
  if (!path.startsWith(session?.rights?.prefix ?? "")) {
    return { price, objection: `Your access token allows only the folder “${session?.rights?.prefix}”.` };
  }
  const page = await listFiles({ prefix: path, limit: "1" }, options).catch(() => null);
  const listedFile = page?.files.find((candidate) => candidate.path === path);
  const replaces = page ? (listedFile?.file_id ?? "none") : undefined;
  if (listedFile && listedFile.encrypted !== isPrivate) {
    const question = isPrivate
      ? "This name has a public file, which stays readable by anyone who knows its id."
      : "This name has a private file, and this one would be public.";
    return { price, question, replaces };
  }
  if (listedFile?.size === file.size && listedFile.sha256 === (await computeSha256(file, options.signal))) {
    const isReused = await isDealReused(listedFile, prices, options);
    return isReused
      ? { ...quoteReusedDeal(listedFile.expires_at, "already stored under this name"), replaces }
      : { price, remark: "for a new term", replaces };
  }
  const questions = [
    file.size === 0 && "This file is empty, so its scan or export may have failed.",
    listedFile && "Another file has this name. Change the name to keep both in “My files”.",
    !page && lacksScope("list") && "Your access token cannot see whether another file has this name.",
    !page && !lacksScope("list") && "It cannot be checked now whether another file has this name.",
  ];
  const contentQuote = page && !isPrivate && (await quoteContent(file, prices, options));
  return { price, ...contentQuote, question: questions.filter(Boolean).join(" "), replaces };
}
