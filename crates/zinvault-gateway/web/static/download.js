/**
 * @file Saves files and receipts under useful names.
 *
 * Stored bytes only ever reach the browser as `application/octet-stream`, so HTML and SVG cannot run on this origin.
 */

import { ApiError, fetchJson, hasErrorCode, receiveBody, sendRequest } from "./api.js";
import { createButton, createNote } from "./dom.js";
import { fetchContent, isCiphertext } from "./private.js";
import { session } from "./session.js";

const OBJECT_URL_LIFETIME_MS = 60_000;
/** Patterns for the hexadecimal form of a file's first bytes. No extension here is that of a program or a web page. */
const SIGNATURES = {
  pdf: /^255044462d/,
  tiff: /^(49492[ab]00|4d4d002[ab])/,
  jpg: /^ffd8ff/,
  jp2: /^0000000c6a502020/,
  png: /^89504e47/,
  gif: /^47494638/,
  rtf: /^7b5c727466/,
  zip: /^504b0304/,
  txt: /^(0[9acd]|[2-9a-f].)+$/,
};
/** A member that each of these ZIP-based formats has. */
const ZIP_MEMBERS = { docx: "word/document.xml", xlsx: "xl/workbook.xml", pptx: "ppt/presentation.xml" };
const ZIP_DIRECTORY_BYTES = 65_536;
const FIRST_BYTE_COUNT = 256;

/** @param {string} path */
export function getReceiptName(path) {
  return `${path}.receipt.json`;
}

/**
 * Keeps the directories in the name, so that the receipts of `a/x.pdf` and `b/x.pdf` differ.
 * @param {Blob} receipt
 * @param {string} path
 */
export function saveReceipt(receipt, path) {
  saveBlob(receipt, getReceiptName(path).replaceAll("/", " - "));
}

/**
 * Reads the member names at the end of a ZIP archive, and returns the extension of its format.
 * @param {string} fileId
 * @param {AbortSignal} [signal]
 * @param {Blob} [content]
 */
async function detectZipFormat(fileId, signal, content) {
  const response =
    content?.slice(-ZIP_DIRECTORY_BYTES) ??
    (await sendRequest(`v1/files/${fileId}`, { range: `bytes=-${ZIP_DIRECTORY_BYTES}`, signal }));
  const text = await receiveBody(response.text());
  return Object.entries(ZIP_MEMBERS).find(([, member]) => text.includes(member))?.[0] ?? "zip";
}

/**
 * Names a file that is not in the account's catalog. Names are private, so the archive cannot supply one.
 * @param {string} fileId
 * @param {Uint8Array} firstBytes
 * @param {AbortSignal} [signal]
 * @param {Blob} [content] The whole file, if it has been fetched.
 */
export async function deriveFileName(fileId, firstBytes, signal, content) {
  const hex = Array.from(firstBytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const format = Object.entries(SIGNATURES).find(([, pattern]) => pattern.test(hex))?.[0];
  const extension = format === "zip" ? await detectZipFormat(fileId, signal, content) : format;
  return `document-${fileId.slice(0, 8)}${extension ? `.${extension}` : ""}`;
}

/**
 * @param {string} href
 * @param {string} path Only its last component is used.
 */
function saveUrl(href, path) {
  Object.assign(document.createElement("a"), { href, download: path.split("/").at(-1) }).click();
}

/**
 * @param {Blob} blob
 * @param {string} path
 */
export function saveBlob(blob, path) {
  const url = URL.createObjectURL(new Blob([blob], { type: "application/octet-stream" }));
  saveUrl(url, path);
  setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MS);
}

/**
 * Reads the start of a file as the public does, which also proves that it is readable now.
 * @param {string} fileId
 * @param {AbortSignal} [signal]
 */
export async function readFirstBytes(fileId, signal) {
  const response = await sendRequest(`v1/files/${fileId}`, { range: `bytes=0-${FIRST_BYTE_COUNT - 1}`, signal });
  const firstBytes = new Uint8Array(response.ok ? await receiveBody(response.arrayBuffer()) : new ArrayBuffer(0));
  return { firstBytes, isPrivate: isCiphertext(response) };
}

/**
 * The browser's own download shows progress, but can neither explain a failure nor send a token.
 * @param {string} fileId
 * @param {string} path
 * @param {File} [keyFile] With it, the plaintext gives the file its name.
 */
async function downloadFile(fileId, path, keyFile) {
  try {
    if (!(await readFirstBytes(fileId)).isPrivate) return saveUrl(`v1/files/${fileId}`, path);
  } catch (error) {
    if (!session || !hasErrorCode(error, "withheld")) throw error;
  }
  const content = await fetchContent(fileId, keyFile);
  const firstBytes = new Uint8Array(await content.slice(0, FIRST_BYTE_COUNT).arrayBuffer());
  saveBlob(content, keyFile ? await deriveFileName(fileId, firstBytes, undefined, content) : path);
}

/**
 * @param {string} fileId
 * @param {string} path
 */
async function downloadKey(fileId, path) {
  /** @type {{file_key: string}} */
  const { file_key: fileKey } = await fetchJson(`v1/files/${fileId}/key`, { token: session?.token });
  saveBlob(new Blob([`${fileKey}\n`]), `${path}.key.txt`);
  return [createNote("Whoever has this key can read this file, and no other. It cannot be taken back.")];
}

/**
 * @param {string} fileId
 * @param {string} path
 */
async function downloadReceipt(fileId, path) {
  const response = await sendRequest(`v1/files/${fileId}/receipt`, { token: session?.token });
  if (response.status !== 200) throw new ApiError("no_receipt_yet");
  saveReceipt(await receiveBody(response.blob()), path);
}

/**
 * @param {string} fileId
 * @param {string} path
 * @param {import("./result-area.js").ResultArea} result Shows the progress and any failure.
 * @param {HTMLInputElement} [keyInput]
 */
export function createDownloadButtons(fileId, path, result, keyInput) {
  return {
    fileButton: createButton("Download", () =>
      result.runTask("Fetching the file…", () => downloadFile(fileId, path, keyInput?.files?.[0])),
    ),
    keyButton: createButton("Download key", () => result.runTask("Fetching the key…", () => downloadKey(fileId, path))),
    receiptButton: createButton("Download receipt", () =>
      result.runTask("Fetching the receipt…", () => downloadReceipt(fileId, path)),
    ),
  };
}
