/** @file Private files. The gateway encrypts and decrypts them, as docs/guide/private-files.md describes. */

import { ApiError, receiveBody, sendRequest } from "./api.js";
import { session } from "./session.js";

const [PLAINTEXT_BLOCK_BYTES, TAG_BYTES, TRAILER_BYTES, MIN_PADDING_BYTES] = [65_520, 16, 104, 1024];
const MAX_KEY_FILE_BYTES = 4096;

/** @type {(value: number) => number} `Math.log2` may round up just below a power of two. */
const computeExponent = (value) => value.toString(2).length - 1;

/** @param {number} plaintextSize */
export function computeStoredSize(plaintextSize) {
  const length = plaintextSize + TAG_BYTES * Math.max(1, Math.ceil(plaintextSize / PLAINTEXT_BLOCK_BYTES));
  const exponent = computeExponent(length);
  const unit = Math.max(MIN_PADDING_BYTES, 2 ** (exponent - computeExponent(exponent) - 1));
  return Math.ceil(length / unit) * unit + TRAILER_BYTES;
}

/**
 * Returns whether the gateway encrypts every upload to `path`.
 * @param {string} path
 */
export function hasPrivatePrefix(path) {
  return session?.encryptPrefixes?.some((prefix) => path.startsWith(prefix)) ?? false;
}

/** @param {Response} response */
export function isCiphertext(response) {
  return response.headers.get("Zinvault-Content") === "ciphertext";
}

/**
 * Sends only what looks like a key, so a document in the wrong field stays on this computer.
 * @param {File} keyFile
 */
async function readFileKey(keyFile) {
  const text = keyFile.size <= MAX_KEY_FILE_BYTES ? (await keyFile.text()).replaceAll("\0", "") : "";
  const key = /zinvault-file-key-1:[0-9a-f]{128}/.exec(text)?.[0];
  if (!key) throw new ApiError("not_a_key");
  return key;
}

/**
 * Reads a file with the session's token and with `keyFile`. It never returns a private file's ciphertext.
 * @param {string} fileId
 * @param {File | undefined} keyFile
 * @param {AbortSignal} [signal]
 */
export async function fetchContent(fileId, keyFile, signal) {
  const options = { token: session?.token, fileKey: keyFile && (await readFileKey(keyFile)), signal };
  const response = await sendRequest(`v1/files/${fileId}`, options).catch((error) =>
    Promise.reject(keyFile && error.code === "bad_request" ? new ApiError("wrong_key") : error),
  );
  if (!isCiphertext(response)) return receiveBody(response.blob());
  response.body?.cancel();
  throw new ApiError("private_file");
}
