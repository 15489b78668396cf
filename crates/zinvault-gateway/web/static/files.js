/** @file Lists and searches the account's files. */

import { fetchJson, hasErrorCode, listFiles, sleep } from "./api.js";
import { createActionBar, createButton, createElement, createFileLink, createNote, getElement } from "./dom.js";
import { createDownloadButtons } from "./download.js";
import { formatDate, formatSize } from "./format.js";
import { ResultArea } from "./result-area.js";
import { session } from "./session.js";

const PAGE_LENGTH = 50;
const DEBOUNCE_DELAY_MS = 250;

const searchInput = getElement("files-search", HTMLInputElement);
const result = new ResultArea(getElement("files-result", HTMLElement));

/** @param {import("./api.js").ListedFile} file */
function createFileRow({ file_id: fileId, path, size, modified_at: modifiedAt, expires_at: expiresAt, encrypted }) {
  const facts = [
    formatSize(size),
    encrypted && "private",
    modifiedAt && `stored ${formatDate(modifiedAt)}`,
    expiresAt && `${Date.parse(expiresAt) > Date.now() ? "paid until" : "expired"} ${formatDate(expiresAt)}`,
  ];
  const downloadResult = new ResultArea(createElement("div", { ariaLive: "polite" }));
  const { fileButton, receiptButton, keyButton } = createDownloadButtons(fileId, path, downloadResult);
  const link = Object.assign(createFileLink(fileId, path), { className: "name" });
  const description = [link, createNote(facts.filter(Boolean).join(" · ")), downloadResult.element];
  return createElement(
    "li",
    {},
    createElement("div", {}, ...description),
    createActionBar(fileButton, receiptButton, ...(encrypted ? [keyButton] : [])),
  );
}

/**
 * Finds a file that the account has stored, but to which no path leads any more.
 * @param {string} fileId
 * @param {AbortSignal} signal
 */
async function describeUnlistedFile(fileId, signal) {
  try {
    /** @type {Partial<import("./api.js").Receipt>} */
    const receipt = await fetchJson(`v1/files/${fileId}/receipt?account_id=${session?.accountId}`, { signal });
    const text = receipt.recorded_at
      ? `This account stored this file on ${formatDate(receipt.recorded_at)}. It has no name now, or its name has gone to another file. `
      : "This file is still being saved. ";
    return [createNote(text, createFileLink(fileId, "Details"))];
  } catch (error) {
    if (!hasErrorCode(error, "not_found")) throw error;
    return [createNote("This account has stored no file with this id.")];
  }
}

/**
 * Returns the next rows, followed by a button that replaces itself with the rows after them.
 * @param {string} search
 * @param {string | null} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Node[]>}
 */
async function createPage(search, cursor, signal) {
  const [list, isFirstPage] = [createElement("ul", { className: "rows" }), cursor === null];
  // Any page of a search may be empty.
  do {
    const query = { search, limit: String(PAGE_LENGTH), ...(cursor && { cursor }) };
    const page = await listFiles(query, { token: session?.token, signal });
    list.append(...page.files.map(createFileRow));
    cursor = page.next_cursor;
  } while (cursor && list.childElementCount === 0);

  if (list.childElementCount === 0) {
    if (!isFirstPage) return [createNote("There are no more files.")];
    if (/^[0-9a-f]{64}$/i.test(search)) return describeUnlistedFile(search.toLowerCase(), signal);
    return [createNote(search ? "No name contains all of these words." : "This account has stored no files yet.")];
  }
  const nextPage = new ResultArea(createElement("div", {}));
  const showNextPage = () => nextPage.runTask("Loading…", () => createPage(search, cursor, signal));
  if (cursor) nextPage.element.append(createActionBar(createButton("Show more", showNextPage)));
  return [list, nextPage.element];
}

export function searchFiles(delayMs = 0) {
  if (!session) return;
  result.runTask("Searching…", (signal) =>
    sleep(delayMs).then(() => createPage(searchInput.value.trim(), null, signal)),
  );
}

searchInput.addEventListener("input", () => searchFiles(DEBOUNCE_DELAY_MS));
searchInput.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  searchFiles();
});
