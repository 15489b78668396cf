/** @file Prices a chosen file, and finds what its user should know before it is stored. */

import { fetchJson, listFiles } from "./api.js";
import { formatSize } from "./format.js";
import { computeStoredSize, hasPrivatePrefix } from "./private.js";
import { lacksScope, session } from "./session.js";
import { computeSha256 } from "./sha256.js";

/** Upper bounds from "What it costs" in docs/catalog.md, in bytes. An entry's metadata is at most a content type. */
const [ENTRY_BYTES, HEAD_BYTES, RECORD_BYTES] = [512, 5000, 330];
/** The bytes that a commit and later merges write for each new byte. */
const WRITE_AMPLIFICATION = 13;
const STANDALONE_PRICE_DIVISOR = 8;

/**
 * A file with an `objection` cannot be stored. One with a `question` is stored only after a confirmation.
 * `replaces` is the id of the file that has the name, or "none". It is absent if that is unknown.
 * @typedef {{price: number, remark?: string, question?: string, objection?: string, replaces?: string,
 *   isPrivate?: boolean}} Quote
 */

/**
 * Returns the most that recording `path` can cost: a standalone entry, a commit of its own, and merges.
 * @param {string} path
 * @param {import("./api.js").Prices} prices
 */
export function computeMaxNamePrice(path, prices) {
  const pathBytes = new TextEncoder().encode(path).length;
  const byteCount = ENTRY_BYTES + pathBytes + HEAD_BYTES + WRITE_AMPLIFICATION * (RECORD_BYTES + 2 * pathBytes);
  const fixedPrice = prices.price_per_file + Math.ceil(prices.price_per_file / STANDALONE_PRICE_DIVISOR);
  return fixedPrice + prices.price_per_byte * byteCount;
}

/**
 * A deal is reused only in the first half of its term, and while a copy can be read.
 * @param {import("./api.js").ListedFile} file
 * @param {import("./api.js").Prices} prices
 * @param {import("./api.js").RequestOptions} options
 */
async function isDealReused(file, prices, options) {
  if (!(Date.parse(file.expires_at ?? "") - Date.now() > prices.retention_ms / 2)) return false;
  /** @type {import("./api.js").FileStatus | null} */
  const status = await fetchJson(`v1/files/${file.file_id}/status`, options).catch(() => null);
  return status?.availability === "available" || status?.availability === "withheld";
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
      ? { price: 0, remark: "already stored under this name", replaces }
      : { price, remark: "for a new term", replaces };
  }
  const questions = [
    file.size === 0 && "This file is empty, so its scan or export may have failed.",
    listedFile && "Another file has this name. Change the name to keep both in “My files”.",
    !page && lacksScope("list") && "Your access token cannot see whether another file has this name.",
    !page && !lacksScope("list") && "It cannot be checked now whether another file has this name.",
  ];
  return { price, question: questions.filter(Boolean).join(" "), replaces };
}
