/** @file Prices a chosen file, and finds what its user should know before it is stored. */

import { listFiles } from "./api.js";
import { formatSize } from "./format.js";
import { computeSha256 } from "./sha256.js";

/**
 * A file with an `objection` cannot be stored. One with a `question` is stored only after a confirmation.
 * @typedef {{price: number, remark?: string, question?: string, objection?: string}} Quote
 */

/**
 * @param {File} file
 * @param {string} path
 * @param {import("./api.js").Prices} prices
 * @param {import("./api.js").RequestOptions} options
 * @returns {Promise<Quote>}
 */
export async function quoteFile(file, path, prices, options) {
  const price = prices.price_per_file + prices.price_per_byte * file.size;
  if (file.size > prices.max_file_bytes) {
    return { price, objection: `The limit for one file is ${formatSize(prices.max_file_bytes)}. Split this one.` };
  }
  if (path.split("/").some((component) => ["", ".", ".."].includes(component))) {
    return { price, objection: "Change the name or the folder: no part between slashes may be empty, “.” or “..”." };
  }
  const page = await listFiles({ prefix: path, limit: "1" }, options).catch(() => null);
  const listedFile = page?.files.find((candidate) => candidate.path === path);
  if (listedFile?.size === file.size && listedFile.sha256 === (await computeSha256(file, options.signal))) {
    const isLive = Date.parse(listedFile.expires_at ?? "") > Date.now();
    return isLive ? { price: 0, remark: "already stored under this name" } : { price };
  }
  const questions = [
    file.size === 0 && "This file is empty, so its scan or export may have failed.",
    listedFile && "Another file has this name. Change the name to keep both in “My files”.",
    !page && "It cannot be checked now whether another file has this name.",
  ];
  return { price, question: questions.filter(Boolean).join(" ") };
}
