/** @file Shows one file: whether it can be read now, its copies and its history. */

import { ApiError, fetchJson, listFiles, sleep } from "./api.js";
import {
  createActionBar,
  createElement,
  createFieldList,
  createIdLabel,
  createNote,
  createNotice,
  getElement,
} from "./dom.js";
import { createDownloadButtons, deriveFileName, readFirstBytes } from "./download.js";
import { createErrorNotice, toApiError } from "./errors.js";
import { formatDate, formatSize } from "./format.js";
import { describeHistory } from "./history.js";
import { isArchivePaused } from "./network.js";
import { ResultArea } from "./result-area.js";
import { session } from "./session.js";

/** @import { FileStatus, Replica } from "./api.js" */

const REPLICA_COUNT = 3;
const [REFRESH_INTERVAL_MS, HISTORY_INTERVAL_MS] = [5000, 15_000];

const input = getElement("lookup-id", HTMLInputElement);
const result = new ResultArea(getElement("lookup-result", HTMLElement));

/**
 * The verdict rests on a real read, since the ledger learns of lost copies late, and not at all while it is paused.
 * @param {FileStatus} status
 * @param {ApiError | null} readError
 * @param {boolean} isOwnFile
 * @param {boolean} isPrivate
 */
function createVerdict(status, readError, isOwnFile, isPrivate) {
  if (readError?.code === "withheld" && isOwnFile) {
    const text =
      "Its history gives the reason, and its receipts stay valid. This account stored it, and can download it.";
    return createNotice("warning", "This file is withheld from the public.", text);
  }
  if (readError?.code === "withheld") return createErrorNotice(readError);
  if (status.state === "pending")
    return createNotice("info", "This file is not saved yet.", "This page shows when it is.");
  if (status.availability === "expired") {
    const advice = readError
      ? "Store the document again to keep it."
      : "Download it now, and store it again to keep it.";
    return createNotice("warning", "The paid term of this file has ended.", advice);
  }
  if (isPrivate) {
    const text = isOwnFile ? "This account can download it." : "Downloading it needs its key, or its account.";
    return createNotice("success", "This file is saved, and it is private.", text);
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
  if (replicas.length < REPLICA_COUNT) return `${text}. The archive replaces missing copies by itself.`;
  const ownerCount = new Set(replicas.map((replica) => replica.owner_id)).size;
  return ownerCount < replicas.length ? `${text}. Some of their operators have the same owner.` : text;
}

/**
 * Each declared text is isolated, so that its writing direction cannot reorder its neighbors.
 * @param {Replica} replica
 */
function describeOperator({ operator_id, name, site, region }) {
  const fields = Object.entries({ name, site, region }).flatMap(([field, text]) =>
    text ? [", ", `${field} “`, createElement("bdi", {}, text), "”"] : [],
  );
  const declaration = fields.length > 0 ? [createNote("Declares ", ...fields.slice(1))] : [];
  return createElement("div", {}, createIdLabel(operator_id), ...declaration);
}

/**
 * Returns the account's current paths of the file, or else its last one.
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
async function listOwnPaths(fileId, signal) {
  const page = session && (await listFiles({ search: fileId }, { token: session.token, signal }).catch(() => null));
  const files = page?.former_file ? [page.former_file] : (page?.files ?? []);
  const paths = files.map((file) => file.path).filter((path) => !path.endsWith(fileId));
  return { paths, isFormer: Boolean(page?.former_file), isOwnFile: files.length > 0 };
}

/**
 * Returns a text that changes with the state of the file, and a function that builds its view.
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
async function describeFile(fileId, signal) {
  if (!/^[0-9a-f]{64}$/.test(fileId)) throw new ApiError("invalid_file_id");
  const [status, { paths, isFormer, isOwnFile }, readResult] = await Promise.all([
    /** @type {Promise<FileStatus>} */ (fetchJson(`v1/files/${fileId}/status`, { signal })),
    listOwnPaths(fileId, signal),
    readFirstBytes(fileId, signal).catch(toApiError),
  ]);
  const [readError, start] = readResult instanceof ApiError ? [readResult, null] : [null, readResult];
  const { firstBytes, isPrivate } = start ?? { firstBytes: new Uint8Array(), isPrivate: false };
  const verdict = createVerdict(status, readError, isOwnFile, isPrivate);
  const fields = createFieldList({
    [isFormer ? "Former name" : "Name"]: paths.map((path) => createElement("div", {}, path)),
    Size: formatSize(status.size),
    [status.may_be_renewed ? "Paid at least until" : "Paid until"]: status.expires_at && formatDate(status.expires_at),
    Copies: describeCopies(status, readError),
    "Operators on record": status.replicas.map(describeOperator),
    "Further copies": status.standbys?.map(describeOperator),
  });
  const summary = `${verdict.querySelector("p")?.textContent} ${fields.textContent}`;
  if (status.state === "pending") return { summary, buildView: () => [verdict, fields] };
  const name = paths[0] ?? (await deriveFileName(fileId, isPrivate ? new Uint8Array() : firstBytes, signal));
  const needsKey = isPrivate && !isOwnFile;
  return { summary, buildView: () => [verdict, ...createSavedView(fileId, name, fields, readError, needsKey, signal)] };
}

/**
 * @param {string} fileId
 * @param {string} name
 * @param {HTMLElement} fields
 * @param {ApiError | null} readError
 * @param {boolean} needsKey
 * @param {AbortSignal} signal
 */
function createSavedView(fileId, name, fields, readError, needsKey, signal) {
  const [downloadResult, history] = [
    new ResultArea(createElement("div", {})),
    new ResultArea(createElement("div", {})),
  ];
  const keyInput = createElement("input", { type: "file" });
  const keyLabels = needsKey ? [createElement("label", {}, "Key of this file ", keyInput)] : [];
  const buttons = createDownloadButtons(fileId, name, downloadResult, keyInput);
  buttons.fileButton.className = "primary";
  buttons.fileButton.hidden = readError !== null && !(session && readError.code === "withheld");
  const loadHistory = () => describeHistory(fileId, readError === null, signal);
  history.runTask("Loading the history…", loadHistory).then(() => watchHistory(history.element, loadHistory));
  const actions = createActionBar(buttons.fileButton, buttons.receiptButton);
  return [...keyLabels, actions, downloadResult.element, fields, createElement("h3", {}, "History"), history.element];
}

/**
 * Keeps the children of `element` current while it is on the page.
 * @param {HTMLElement} element
 * @param {() => Promise<HTMLElement[]>} loadHistory
 */
async function watchHistory(element, loadHistory) {
  while (await sleep(HISTORY_INTERVAL_MS).then(() => element.isConnected)) {
    if (document.hidden || !element.checkVisibility()) continue;
    const children = await loadHistory().catch(() => null);
    const text = children?.map((child) => child.textContent).join("");
    if (children && text !== element.textContent) element.replaceChildren(...children);
  }
}

/**
 * Like `describeFile`, but a failure is described too.
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
function describeFileOrError(fileId, signal) {
  return describeFile(fileId, signal).catch((error) => {
    const apiError = toApiError(error);
    return { summary: apiError.code, buildView: () => [createErrorNotice(apiError)] };
  });
}

/**
 * Replaces the view whenever its summary changes, until `signal` aborts.
 * @param {string} fileId
 * @param {string} shownSummary
 * @param {AbortSignal} signal
 */
async function watchFile(fileId, shownSummary, signal) {
  for (;;) {
    await sleep(REFRESH_INTERVAL_MS);
    if (signal.aborted) return;
    if (document.hidden || !result.element.checkVisibility()) continue;
    const { summary, buildView } = await describeFileOrError(fileId, signal);
    if (summary !== shownSummary && !signal.aborted) result.element.replaceChildren(...buildView());
    shownSummary = summary;
  }
}

/** @param {string} fileId Empty for a blank form. */
export function lookUpFile(fileId) {
  input.value = fileId;
  if (!fileId) return result.clearResult();
  result.runTask("Looking for the file…", async (signal) => {
    const { summary, buildView } = await describeFileOrError(fileId.toLowerCase(), signal);
    watchFile(fileId.toLowerCase(), summary, signal);
    return buildView();
  });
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
