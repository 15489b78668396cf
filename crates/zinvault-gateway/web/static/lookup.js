/** @file Shows one file: whether it can be read now, its copies and its history. */

import { ApiError, fetchJson, listFiles } from "./api.js";
import { createActionBar, createElement, createFieldList, createIdLabel, createNotice, getElement } from "./dom.js";
import { createDownloadButtons, deriveFileName, readFirstBytes } from "./download.js";
import { createErrorNotice, toApiError } from "./errors.js";
import { formatDate, formatSize } from "./format.js";
import { describeHistory } from "./history.js";
import { isArchivePaused } from "./network.js";
import { ResultArea } from "./result-area.js";
import { session } from "./session.js";

/** @import { FileStatus } from "./api.js" */

const REPLICA_COUNT = 3;

const input = getElement("lookup-id", HTMLInputElement);
const result = new ResultArea(getElement("lookup-result", HTMLElement));

/**
 * The verdict rests on a real read, since the ledger learns of lost copies late, and not at all while it is paused.
 * @param {FileStatus} status
 * @param {ApiError | null} readError
 */
function createVerdict(status, readError) {
  if (readError?.code === "withheld") return createErrorNotice(readError);
  if (status.state === "pending") return createNotice("info", "This file is not saved yet.", "Look again in a minute.");
  if (status.availability === "expired") {
    const advice = readError
      ? "Store the document again to keep it."
      : "Download it now, and store it again to keep it.";
    return createNotice("warning", "The paid term of this file has ended.", advice);
  }
  if (!readError) return createNotice("success", "This file is saved, and it can be read now.", "");
  if (readError.code !== "unavailable") return createErrorNotice(readError);
  const advice = "No operator that keeps it answers. Try again in 15 minutes, and then tell your administrator.";
  return createNotice("error", "This file cannot be read right now.", advice);
}

/**
 * @param {FileStatus} status
 * @param {ApiError | null} readError
 */
function describeCopies({ state, replicas, availability }, readError) {
  if (state === "pending" || availability === "expired") return undefined;
  if (readError?.code === "unavailable") return "None can be reached";
  if (isArchivePaused()) return "Not known while the archive is paused";
  const text = `${replicas.length} of ${REPLICA_COUNT} on record`;
  return replicas.length < REPLICA_COUNT ? `${text}. The archive replaces missing copies by itself.` : text;
}

/**
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
async function listOwnPaths(fileId, signal) {
  const page = session && (await listFiles({ search: fileId }, { token: session.token, signal }).catch(() => null));
  return page?.files.map((file) => file.path).filter((path) => !path.endsWith(fileId)) ?? [];
}

/**
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
async function describeFile(fileId, signal) {
  if (!/^[0-9a-f]{64}$/.test(fileId)) throw new ApiError("invalid_file_id");
  const [status, paths, readResult] = await Promise.all([
    /** @type {Promise<FileStatus>} */ (fetchJson(`v1/files/${fileId}/status`, { signal })),
    listOwnPaths(fileId, signal),
    readFirstBytes(fileId, signal).catch(toApiError),
  ]);
  const [readError, firstBytes] = readResult instanceof ApiError ? [readResult, new Uint8Array()] : [null, readResult];
  const verdict = createVerdict(status, readError);
  const fields = createFieldList({
    Name: paths.map((path) => createElement("div", {}, path)),
    Size: formatSize(status.size),
    "Paid until": status.expires_at && formatDate(status.expires_at),
    Copies: describeCopies(status, readError),
    "Operators on record": status.replicas.map((replica) => createIdLabel(replica.operator_id)),
  });
  if (status.state === "pending") return [verdict, fields];

  const [downloadResult, history] = [
    new ResultArea(createElement("div", {})),
    new ResultArea(createElement("div", {})),
  ];
  const buttons = createDownloadButtons(fileId, paths[0] ?? deriveFileName(fileId, firstBytes), downloadResult);
  buttons.fileButton.className = "primary";
  buttons.fileButton.hidden = readError !== null && !(session && readError.code === "withheld");
  history.runTask("Loading the history…", () => describeHistory(fileId, signal));
  const actions = createActionBar(buttons.fileButton, buttons.receiptButton);
  return [verdict, actions, downloadResult.element, fields, createElement("h3", {}, "History"), history.element];
}

/** @param {string} fileId Empty for a blank form. */
export function lookUpFile(fileId) {
  input.value = fileId;
  if (fileId) result.runTask("Looking for the file…", (signal) => describeFile(fileId.toLowerCase(), signal));
  else result.clearResult();
}

input.addEventListener("input", () => result.clearResult());
input.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  // People paste links, and ids with quotation marks or line breaks.
  const pattern = /\b[0-9a-f]{64}\b/i;
  const fileId = (pattern.exec(input.value) ?? pattern.exec(input.value.replace(/\s/g, "")))?.[0];
  if (fileId && location.hash !== `#${fileId}`) location.hash = fileId;
  else lookUpFile(fileId ?? input.value);
});
