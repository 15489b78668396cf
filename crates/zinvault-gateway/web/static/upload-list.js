/** @file Shows the upload queue: each file's progress, failure or receipt. */

import { createActionBar, createButton, createElement, createFileLink, createNote, getElement } from "./dom.js";
import { getReceiptName, saveBlob, saveReceipt } from "./download.js";
import { createErrorNotice } from "./errors.js";
import { formatCount, formatSize, formatTime } from "./format.js";
import { registerUnloadPrompt, session } from "./session.js";
import { enqueueUpload, needsPage, removeUpload, runQueue, uploads } from "./upload-queue.js";
import { createZip } from "./zip.js";

/** @import { Upload, UploadStatus } from "./upload-queue.js" */

/** The part of the progress bar that stands for the transfer to the gateway. */
const TRANSFER_FRACTION = 0.3;
/** Keeps an archive of receipts, of up to 100 KB each, within the limits of `createZip`. */
const RECEIPTS_PER_ZIP = 10_000;

/** @type {Map<Upload, HTMLElement>} */
const rows = new Map();
/** @type {Set<Upload>} */
const changedUploads = new Set();

/**
 * @param {Extract<UploadStatus, {state: "queued" | "sending" | "pending"}>} status
 * @returns {[fraction: number, text: string]}
 */
function describeProgress(status) {
  if (status.state === "sending") {
    return [status.fraction * TRANSFER_FRACTION, `Sending, ${Math.floor(100 * status.fraction)}%`];
  }
  if (status.state === "queued") {
    if (!status.delayCode) return [0, "Waiting to be sent"];
    const cause = status.delayCode === "no_connection" ? "does not answer" : "is busy";
    return [0, `The gateway ${cause}, so this page will try again by itself`];
  }
  const { progress } = status;
  switch (progress.stage) {
    case "sending":
      return [TRANSFER_FRACTION, "Passing it to three operators"];
    case "buried":
      return [
        0.6 + (0.35 * progress.depth) / progress.confirmation_depth,
        `Waiting for confirmations, ${progress.depth} of ${progress.confirmation_depth} so far`,
      ];
    default:
      return [progress.stage === "sent" ? 0.4 : 0.5, "The operators are making their copies"];
  }
}

/**
 * @param {Upload} upload
 * @returns {[notes: Node[], actions: Node[]]}
 */
function describeAcceptance({ acceptance, path }) {
  if (!acceptance) return [[], []];
  const saveAcceptance = () => saveBlob(new Blob([acceptance.text]), `${path}.acceptance.json`.replaceAll("/", " - "));
  const note = createNote(`Accepted ${formatTime(acceptance.acceptedAt)}, by your office's own clock.`);
  return [[note], [createButton("Download proof of acceptance", saveAcceptance)]];
}

/**
 * @param {Upload} upload
 * @returns {[statusElements: Node[], actions: Node[]]}
 */
function describeUpload(upload) {
  const { status, path } = upload;
  const [acceptanceNotes, acceptanceActions] = describeAcceptance(upload);
  if (status.state === "saved") {
    const label = createElement("strong", { className: "saved" }, "Saved.");
    const downloadReceipt = () => saveReceipt(new Blob([status.receiptText]), path);
    return [
      [createNote(label, ` Recorded ${formatTime(status.recordedAt)}`), ...acceptanceNotes],
      [
        createButton("Download receipt", downloadReceipt),
        ...acceptanceActions,
        ...(upload.bundlePaths ? [] : [createFileLink(status.fileId, "Details")]),
      ],
    ];
  }
  const removeButton = createButton("Remove", () => removeUpload(upload));
  if (status.state === "failed") {
    const retryButton =
      status.code === "name_taken"
        ? createButton("Store it anyway", () => enqueueUpload(Object.assign(upload, { replaces: undefined })))
        : createButton("Try again", () => enqueueUpload(upload));
    return [[createErrorNotice(status)], [retryButton, removeButton]];
  }
  const [value, text] = describeProgress(status);
  const bar = createElement("progress", { value, ariaLabel: `Progress of ${path}` });
  if (status.state === "pending")
    return [[createNote(`Not saved yet. ${text}.`), bar, ...acceptanceNotes], acceptanceActions];
  // After a failed connection the gateway may have the file, so removing it here would not stop it.
  const isRemovable = status.state === "queued" && status.delayCode !== "no_connection";
  return [[createNote(`Not saved yet. ${text}.`), bar], isRemovable ? [removeButton] : []];
}

/** @param {Upload} upload */
function showUpload(upload) {
  if (!uploads.has(upload)) {
    rows.get(upload)?.remove();
    rows.delete(upload);
    return;
  }
  let row = rows.get(upload);
  if (!row) {
    rows.set(upload, (row = createElement("li", {})));
    getElement("upload-list", HTMLElement).prepend(row);
  }
  // Each poll reports a change, and replacing a button loses a click on it.
  const pendingText = upload.status.state === "pending" ? JSON.stringify(upload.status) : "";
  if (pendingText && row.dataset.pendingText === pendingText) return;
  row.dataset.pendingText = pendingText;
  const [statusElements, actions] = describeUpload(upload);
  const size = createElement(
    "span",
    { className: "note" },
    formatSize(upload.size),
    upload.bundlePaths ? ` · one filing of ${formatCount(upload.bundlePaths.length, "file")}` : "",
    upload.isPrivate ? " · private" : "",
  );
  const title = createElement("p", {}, createElement("bdi", { className: "name" }, upload.path), " ", size);
  row.replaceChildren(createElement("div", {}, title, ...statusElements), createActionBar(...actions));
}

/** @param {UploadStatus["state"]} state */
function listUploads(state) {
  return [...uploads].filter((upload) => upload.status.state === state);
}

/** @param {Upload[]} someUploads */
function countFiles(someUploads) {
  return someUploads.reduce((sum, upload) => sum + (upload.bundlePaths?.length ?? 1), 0);
}

function showChanges() {
  changedUploads.forEach(showUpload);
  changedUploads.clear();
  const [savedCount, failedCount] = [countFiles(listUploads("saved")), countFiles(listUploads("failed"))];
  const fileCount = countFiles([...uploads]);
  const sentences = [`${savedCount.toLocaleString()} of ${formatCount(fileCount, "file")} saved.`];
  if (failedCount > 0) sentences.push(`${failedCount.toLocaleString()} failed.`);
  if ([...uploads].some(needsPage)) sentences.push("Keep this page open while files are being sent.");
  else if (savedCount + failedCount < fileCount) sentences.push("You can close this page and come back later.");
  const summary = getElement("upload-summary", HTMLElement);
  // A screen reader announces every assignment.
  if (summary.textContent !== sentences.join(" ")) summary.textContent = sentences.join(" ");
  getElement("uploads", HTMLElement).hidden = uploads.size === 0;
  saveAllButton.hidden = clearButton.hidden = savedCount === 0;
  retryAllButton.hidden = listUploads("failed").length < 2;
}

function saveAllReceipts() {
  /** @type {Map<string, [name: string, text: string]>} The key is in lower case, as file systems compare names. */
  const entries = new Map();
  for (const { path, status } of uploads) {
    if (status.state !== "saved") continue;
    const isTaken = entries.has(getReceiptName(path).toLowerCase());
    const name = getReceiptName(isTaken ? `${path}.${status.fileId.slice(0, 12)}` : path);
    entries.set(name.toLowerCase(), [name, status.receiptText]);
  }
  for (const remainingEntries = [...entries.values()]; remainingEntries.length > 0;) {
    saveBlob(createZip(remainingEntries.splice(0, RECEIPTS_PER_ZIP)), "receipts.zip");
  }
}

const saveAllButton = createButton("Download all receipts", saveAllReceipts);
const retryAllButton = createButton("Try all again", () => listUploads("failed").forEach(enqueueUpload));
const clearButton = createButton("Clear saved files from this list", () => listUploads("saved").forEach(removeUpload));
getElement("upload-summary", HTMLElement).after(createActionBar(saveAllButton, retryAllButton, clearButton));

registerUnloadPrompt(() => [...uploads].some(needsPage));

if (session) {
  runQueue(session, (upload) => {
    if (changedUploads.size === 0) requestAnimationFrame(showChanges);
    changedUploads.add(upload);
  });
}
