/** @file Takes the account's uploads to their receipts, through overload, outages and reloads. */

import { ApiError, hasErrorCode, receiveBody, runConcurrently, sendFile, sendRequest, sleep } from "./api.js";
import { encodeBundle } from "./bundle.js";
import { toApiError } from "./errors.js";
import { getOwnerId, refreshBalance, session } from "./session.js";
import { accessStore } from "./upload-database.js";

/**
 * `queued` and `sending` need this page. From `pending` on, the gateway has the bytes.
 * @typedef {{state: "queued", delayCode?: string}
 *   | {state: "sending", fraction: number}
 *   | {state: "pending", fileId: string, nameId?: string, progress: import("./api.js").Progress}
 *   | {state: "saved", fileId: string, recordedAt: string, receiptText: string}
 *   | {state: "failed", code: string, message: string}} UploadStatus
 * @typedef {[ownerId: string, ...timeMsAndIndex: (string | number)[]]} UploadKey
 * @typedef {{key: UploadKey, path: string, size: number, replaces?: string, isPrivate?: boolean,
 *   bundlePaths?: string[], acceptance?: {acceptedAt: string, text: string}, status: UploadStatus}} Upload
 */

/** Browsers open six connections to a host. One stays free for the rest of the page. */
const [SEND_CONCURRENCY, POLL_CONCURRENCY] = [3, 2];
const POLL_INTERVAL_MS = 700;
/** Larger selections start to upload while the browser still copies them. After a reload, they must be chosen again. */
const MAX_COPY_WAIT_MS = 3000;
/** Bounds the requests of one polling round. */
const MAX_POLLED_UPLOADS = 200;

/** @type {Set<Upload>} In the order of their addition. */
export const uploads = new Set();
/** Emits `release` with the path of each upload that is saved, fails or is removed. */
export const uploadEvents = new EventTarget();
/** @type {Map<Upload, Blob>} */
const contents = new Map();
/** @type {Set<Upload>} */
const queuedUploads = new Set();
/** @type {Set<Upload>} The one that was polled longest ago comes first. */
const pendingUploads = new Set();
let senderCount = 0;
/** @type {(upload: Upload) => void} */
let reportChange = () => {};

/**
 * @param {Upload} upload
 * @param {UploadStatus} status
 */
function setStatus(upload, status) {
  if (!uploads.has(upload)) return;
  const isNewState = status.state !== upload.status.state;
  upload.status = status;
  if (isNewState) saveUpload(upload);
  indexUpload(upload);
  if (status.state === "saved" || status.state === "failed") releasePath(upload);
}

/** @param {Upload} upload */
function releasePath(upload) {
  for (const path of upload.bundlePaths ?? [upload.path])
    uploadEvents.dispatchEvent(new CustomEvent("release", { detail: path }));
}

/** @param {Upload} upload */
function saveUpload(upload) {
  accessStore("uploads", (store) => store.put(upload, upload.key));
  if (upload.status.state === "saved") dropContent(upload);
}

/** @param {Upload} upload */
function dropContent(upload) {
  contents.delete(upload);
  accessStore("contents", (store) => store.delete(upload.key));
}

/** @param {Upload} upload */
function indexUpload(upload) {
  pendingUploads.delete(upload);
  if (upload.status.state === "pending") pendingUploads.add(upload);
  reportChange(upload);
}

/** @param {Upload} upload */
export function enqueueUpload(upload) {
  setStatus(upload, { state: "queued" });
  queuedUploads.add(upload);
  if (senderCount < SEND_CONCURRENCY && session) runSender(session.token);
}

/** @type {(directory: string, files: import("./bundle.js").QuotedFile[]) => Omit<Upload, "key" | "status">} */
function describeBundle(directory, files) {
  const size = files.reduce((sum, { file }) => sum + file.size, 0);
  const isPrivate = files.every(({ quote }) => quote.isPrivate);
  return { path: directory, size, isPrivate, bundlePaths: files.map(({ path }) => path) };
}

/**
 * Stores the records in one transaction before any upload starts, so a reload keeps all of them or none.
 * @param {import("./bundle.js").QuotedFile[]} files At least one.
 * @param {string} [bundleDirectory] Makes them one bundle.
 */
export async function addUploads(files, bundleDirectory) {
  const [ownerId, timeMs] = [session ? getOwnerId(session) : "", Date.now()];
  const fileRequests = files.map(({ path, file, quote: { replaces, isPrivate } }) => ({
    path,
    size: file.size,
    replaces,
    isPrivate,
  }));
  /** @type {Omit<Upload, "key" | "status">[]} */
  const requests = bundleDirectory ? [describeBundle(bundleDirectory, files)] : fileRequests;
  const bodies = bundleDirectory ? [encodeBundle(bundleDirectory, files)] : files.map(({ file }) => file);
  /** @type {Upload[]} */
  const newUploads = requests.map((request, index) => ({
    ...request,
    // The page of an earlier release, which would store the body as a public file, skips a key with a string there.
    key: [ownerId, request.isPrivate || request.bundlePaths ? String(timeMs) : timeMs, index],
    status: { state: "queued" },
  }));
  await accessStore("uploads", (store) => newUploads.map((upload) => store.put(upload, upload.key))[0]);
  const copy = accessStore("contents", (store) => newUploads.map(({ key }, index) => store.put(bodies[index], key))[0]);
  await Promise.race([copy, sleep(MAX_COPY_WAIT_MS)]);
  newUploads.forEach((upload, index) => {
    uploads.add(upload);
    contents.set(upload, bodies[index]);
    enqueueUpload(upload);
  });
}

/** @param {Upload} upload Not `sending` or `pending`, since the gateway may have those. */
export function removeUpload(upload) {
  uploads.delete(upload);
  accessStore("uploads", (store) => store.delete(upload.key));
  dropContent(upload);
  reportChange(upload);
  releasePath(upload);
}

/** @param {string} token */
async function runSender(token) {
  senderCount += 1;
  for (const upload of queuedUploads) {
    queuedUploads.delete(upload);
    await sendUpload(upload, token);
  }
  senderCount -= 1;
}

/**
 * Returns the upload's bytes. It reads one, since a request reports a changed file as a failed connection.
 * @param {Upload} upload
 */
async function openContent(upload) {
  /** @type {Blob | undefined} */
  const content = contents.get(upload) ?? (await accessStore("contents", (store) => store.get(upload.key)));
  if (!content) throw new ApiError("unreadable_file");
  await content.slice(0, 1).arrayBuffer();
  return content;
}

/**
 * Repeats after a temporary failure. The sender stays occupied meanwhile, so a busy gateway gets fewer requests.
 * @param {Upload} upload
 * @param {string} token
 */
async function sendUpload(upload, token) {
  for (let attemptCount = 1; uploads.has(upload); attemptCount += 1) {
    try {
      /** @param {number} fraction */
      const reportProgress = (fraction) => setStatus(upload, { state: "sending", fraction });
      reportProgress(0);
      const query = {
        name: upload.path,
        replaces: upload.replaces,
        isPrivate: upload.isPrivate,
        isBundle: Boolean(upload.bundlePaths),
      };
      const pending = await sendFile(await openContent(upload), query, token, reportProgress);
      const { file_id: fileId, name_id: nameId, progress } = pending;
      upload.acceptance = { acceptedAt: pending.acceptance.accepted_at, text: JSON.stringify(pending) };
      return setStatus(upload, { state: "pending", fileId, nameId, progress });
    } catch (error) {
      const { code, message, retryDelayMs } = toApiError(error);
      if (retryDelayMs === null) return setStatus(upload, { state: "failed", code, message });
      setStatus(upload, { state: "queued", delayCode: code });
      await sleep(retryDelayMs * (1 + Math.random() * Math.min(attemptCount, 8)));
    }
  }
}

/**
 * @param {Upload} upload
 * @param {string} token Selects the receipt of this account.
 */
async function pollReceipt(upload, token) {
  if (upload.status.state !== "pending") return;
  const { fileId, nameId } = upload.status;
  const query = new URLSearchParams({
    account_id: session?.accountId ?? "",
    latest: "true",
    ...(nameId && { name_id: nameId }),
  });
  try {
    const response = await sendRequest(
      upload.bundlePaths ? `v1/bundles/${fileId}/receipt` : `v1/files/${fileId}/receipt?${query}`,
      { token },
    );
    // The receipt stays text, because parsing rounds integers above 2^53.
    const receiptText = await receiveBody(response.text());
    const { progress, recorded_at: recordedAt } = JSON.parse(receiptText);
    const isSaved = response.status === 200;
    setStatus(upload, isSaved ? { state: "saved", fileId, recordedAt, receiptText } : { ...upload.status, progress });
  } catch (error) {
    // The gateway has lost its data directory.
    if (hasErrorCode(error, "not_found")) return enqueueUpload(upload);
    const { code, message, retryDelayMs } = toApiError(error);
    setStatus(upload, retryDelayMs === null ? { state: "failed", code, message } : upload.status);
  }
}

/**
 * Resumes the account's stored uploads, and polls for receipts for as long as the page is open.
 * @param {import("./session.js").Session} session
 * @param {(upload: Upload) => void} handleChange Called for each upload that is added, changed or removed.
 */
export async function runQueue(session, handleChange) {
  const [ownerId, token] = [getOwnerId(session), session.token];
  reportChange = handleChange;
  const keyRange = IDBKeyRange.bound([ownerId], [ownerId, []]);
  /** @type {Upload[]} */
  const storedUploads = (await accessStore("uploads", (store) => store.getAll(keyRange))) ?? [];
  for (const upload of storedUploads) {
    uploads.add(upload);
    if (needsPage(upload)) enqueueUpload(upload);
    else indexUpload(upload);
  }
  for (;;) {
    const polledUploads = [...pendingUploads].slice(0, MAX_POLLED_UPLOADS);
    await runConcurrently(polledUploads, POLL_CONCURRENCY, (upload) => pollReceipt(upload, token));
    if (polledUploads.some((upload) => !pendingUploads.has(upload))) refreshBalance();
    await sleep(POLL_INTERVAL_MS);
  }
}

/** @param {Upload} upload */
export function needsPage(upload) {
  return upload.status.state === "queued" || upload.status.state === "sending";
}
