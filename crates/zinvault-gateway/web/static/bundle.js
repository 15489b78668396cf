/** @file Several files as one filing, which docs/guide/bundles.md calls a bundle. */

import { formatSize } from "./format.js";
import { computeStoredSize } from "./private.js";

/** @typedef {{path: string, file: File, quote: import("./quote.js").Quote}} QuotedFile */

const MAX_FILE_COUNT = 256;
/** Upper bounds for the lines of a bundle's index. */
const [INDEX_HEAD_BYTES, INDEX_LINE_BYTES] = [256, 150];

/** @type {(fileCount: number, prices: import("./api.js").Prices) => number} */
export function computeMaxIndexPrice(fileCount, prices) {
  return prices.price_per_file + prices.price_per_byte * (INDEX_HEAD_BYTES + fileCount * INDEX_LINE_BYTES);
}

/**
 * Returns why `files` cannot be one bundle in `directory`, if they cannot.
 * @param {string} directory
 * @param {(QuotedFile & {isReady: boolean})[]} files
 * @param {import("./api.js").Prices} prices
 */
export function findBundleObjection(directory, files, prices) {
  if (!directory) return "Enter a folder for it, such as the number of the case.";
  if (files.length > MAX_FILE_COUNT) return `A filing can have at most ${MAX_FILE_COUNT} files.`;
  const sizes = files.map(({ file, quote }) => (quote.isPrivate ? computeStoredSize(file.size) : file.size));
  if (sizes.reduce((sum, size) => sum + size, 0) > prices.max_file_bytes) {
    return `The limit for all of its files together is ${formatSize(prices.max_file_bytes)}.`;
  }
  return files.every((file) => file.isReady) ? undefined : "It needs all of its files. See the notes above.";
}

/**
 * Builds the request's body as a `Blob`, because IndexedDB cannot keep a `FormData`.
 * @param {string} directory
 * @param {QuotedFile[]} files Their paths start with `directory`.
 */
export function encodeBundle(directory, files) {
  const boundary = Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(16)).join("");
  const parts = files.flatMap(({ path, file }) => {
    const name = path.slice(directory.length + 1).replace(/["\r\n]/g, encodeURIComponent);
    const typeLine = file.type && !file.type.startsWith("multipart/") ? `Content-Type: ${file.type}\r\n` : "";
    const head = `--${boundary}\r\nContent-Disposition: form-data; name="file"; filename="${name}"\r\n${typeLine}\r\n`;
    return [head, file, "\r\n"];
  });
  return new Blob([...parts, `--${boundary}--\r\n`], { type: `multipart/form-data; boundary=${boundary}` });
}
