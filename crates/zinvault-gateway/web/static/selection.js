/** @file The files that are chosen but not yet confirmed, with their names, their price and open questions. */

import { fetchJson, runConcurrently, sleep } from "./api.js";
import { computeMaxIndexPrice, findBundleObjection } from "./bundle.js";
import { createActionBar, createButton, createElement, createNote, createNotice, getElement } from "./dom.js";
import { createErrorNotice, toApiError } from "./errors.js";
import { registerFilePicker } from "./file-picker.js";
import { formatCount, formatDate, formatSize } from "./format.js";
import { computeMaxNamePrice, quoteFile } from "./quote.js";
import { ResultArea } from "./result-area.js";
import { getRemainingBudget, refreshBalance, registerUnloadPrompt, session } from "./session.js";
import { addUploads, uploadEvents, uploads } from "./upload-queue.js";

/** @import { Prices } from "./api.js" */
/** @import { Quote } from "./quote.js" */

const QUOTE_CONCURRENCY = 3;
/** A review starts when typing has paused for this long. */
const DEBOUNCE_DELAY_MS = 250;
/** After this time the review uses the last known balance. */
const BALANCE_TIMEOUT_MS = 2000;

const prefixInput = getElement("store-prefix", HTMLInputElement);
const privateInput = getElement("store-private", HTMLInputElement);
const bundleInput = getElement("store-bundle", HTMLInputElement);
const summary = new ResultArea(getElement("selection-summary", HTMLElement));
const pickerResult = new ResultArea(getElement("picker-result", HTMLElement));
/** @type {Set<SelectedFile>} */
const selectedFiles = new Set();

function getDirectory() {
  const components = prefixInput.value.split(/[/\\]/).map((component) => component.trim());
  return components.filter(Boolean).join("/");
}

/** One row of the selection. */
class SelectedFile {
  /** @type {Quote} */
  quote = { price: 0 };
  /** @type {string | null} The path for which `quote` holds. */
  quotedPath = null;
  #confirmation = createElement("input", { type: "checkbox", onchange: reviewSelection });
  #notes = createElement("div", {});

  /** @param {import("./file-picker.js").PickedFile} pickedFile */
  constructor({ file, name }) {
    this.file = file;
    this.nameInput = createElement("input", { value: name, ariaLabel: `Name for ${name}`, oninput: reviewSelection });
    const removeButton = createButton("Remove", () => removeFiles([this]));
    this.#notes.append(createNote(formatSize(file.size)));
    this.row = createElement(
      "li",
      {},
      createElement("div", {}, this.nameInput, this.#notes),
      createActionBar(removeButton),
    );
  }

  get path() {
    return `${getDirectory() && `${getDirectory()}/`}${this.nameInput.value.trim()}`;
  }

  get isReady() {
    return !this.quote.objection && (!this.quote.question || this.#confirmation.checked);
  }

  /**
   * @param {Quote} quote
   * @param {string | null} quotedPath Null if the next review must quote the file again.
   */
  showQuote(quote, quotedPath) {
    [this.quote, this.quotedPath, this.#confirmation.checked] = [quote, quotedPath, false];
    const facts = [
      formatSize(this.file.size),
      quote.isPrivate && "private",
      !quote.objection && formatCount(quote.price, "credit"),
      quote.remark,
    ];
    this.#notes.replaceChildren(createNote(facts.filter(Boolean).join(" · ")));
    if (quote.objection) this.#notes.append(createNotice("error", "This file cannot be stored.", quote.objection));
    if (quote.question) {
      const notice = this.#notes.appendChild(createNotice("warning", "", quote.question));
      notice.append(createElement("label", { className: "checkbox" }, this.#confirmation, "Store it anyway"));
    }
  }
}

/** @param {SelectedFile[]} files */
function removeFiles(files) {
  for (const file of files) {
    selectedFiles.delete(file);
    file.row.remove();
  }
  reviewSelection();
}

/**
 * @param {Prices} prices
 * @param {AbortSignal} signal
 */
async function quoteSelection(prices, signal) {
  const runningUploads = [...uploads].filter(({ status }) => status.state !== "saved" && status.state !== "failed");
  const takenPaths = new Set(runningUploads.flatMap((upload) => upload.bundlePaths ?? [upload.path]));
  await runConcurrently([...selectedFiles], QUOTE_CONCURRENCY, async (selectedFile) => {
    const { file, path, quotedPath } = selectedFile;
    if (takenPaths.has(path)) {
      const objection = "Another file on this page has the same name. Change the name, or remove this file.";
      return selectedFile.showQuote({ price: 0, objection }, null);
    }
    takenPaths.add(path);
    if (path === quotedPath) return;
    const quote = await quoteFile(file, path, privateInput.checked, prices, { token: session?.token, signal });
    signal.throwIfAborted();
    selectedFile.showQuote(quote, path);
  });
}

/**
 * Stores `files`, unless a quote has changed since it was shown: another writer may have taken a name meanwhile.
 * @param {SelectedFile[]} files
 */
async function storeFiles(files) {
  /** @type {Prices} */
  const prices = await fetchJson("v1/prices");
  let hasChangedQuote = false;
  await runConcurrently(files, QUOTE_CONCURRENCY, async (selectedFile) => {
    const quote = await quoteFile(selectedFile.file, selectedFile.path, privateInput.checked, prices, {
      token: session?.token,
    });
    if (JSON.stringify(quote) === JSON.stringify(selectedFile.quote)) return;
    selectedFile.showQuote(quote, selectedFile.path);
    hasChangedQuote = true;
  });
  if (hasChangedQuote) return reviewSelection();
  await addUploads(files, bundleInput.checked ? getDirectory() : undefined);
  if (files.length === selectedFiles.size) [prefixInput.value, bundleInput.checked] = [prefixInput.defaultValue, false];
  removeFiles(files);
}

/** @param {SelectedFile[]} files */
function describeStoring(files) {
  const privateCount = files.filter((file) => file.quote.isPrivate).length;
  if (privateCount === files.length) return `Store ${formatCount(privateCount, "file")} privately`;
  const text = `Store ${formatCount(files.length - privateCount, "file")} publicly`;
  return privateCount > 0 ? `${text} and ${privateCount.toLocaleString()} privately` : text;
}

/**
 * Equal contents cost their price once.
 * @param {Quote[]} quotes
 */
function sumPrices(quotes) {
  const pricesByContent = new Map(quotes.map((quote) => [quote.fileId ?? quote, quote.price]));
  return [...pricesByContent.values()].reduce((sum, price) => sum + price, 0);
}

/**
 * @param {Quote[]} quotes
 * @param {Prices} prices
 */
function describeTerm(quotes, prices) {
  const fullTermEndMs = Date.now() + prices.retention_ms;
  const endsMs = quotes.map((quote) => (quote.expiresAt ? Date.parse(quote.expiresAt) : fullTermEndMs));
  endsMs.sort((left, right) => left - right);
  const [firstDate, lastDate] = [formatDate(endsMs[0]), formatDate(endsMs[endsMs.length - 1])];
  return `for storage until ${firstDate}${firstDate === lastDate ? "" : `, and of some files until ${lastDate}`}.`;
}

/** @param {Prices} prices */
function describeSelection(prices) {
  const readyFiles = [...selectedFiles].filter((file) => file.isReady);
  const clearButton = createButton("Remove all", () => removeFiles([...selectedFiles]));
  const objection = bundleInput.checked && findBundleObjection(getDirectory(), [...selectedFiles], prices);
  if (objection) return [createNotice("warning", "This filing is not ready.", objection), createActionBar(clearButton)];
  if (readyFiles.length === 0)
    return [createNote("No file is ready. See the notes above."), createActionBar(clearButton)];

  const [quotes, paths] = [readyFiles.map((file) => file.quote), readyFiles.map((file) => file.path)];
  const [price, term] = [sumPrices(quotes), describeTerm(quotes, prices)];
  const indexPrice = bundleInput.checked ? computeMaxIndexPrice(paths.length, prices) : 0;
  const maxPrice = price + indexPrice + computeMaxNamePrice(paths, prices);
  /** @type {HTMLElement[]} */
  const elements = [
    createElement("p", {}, createElement("strong", {}, `Price: ${formatCount(price, "credit")}`), ` ${term}`),
    createNote(
      `With the names, the total is at most ${formatCount(maxPrice, "credit")}. `,
      "Content that this account has stored before costs only its name, in the first half of its term.",
    ),
  ];
  if (session?.balance !== undefined && maxPrice > session.balance) {
    const advice = `It has ${formatCount(session.balance, "credit")}. Remove files, or ask your administrator for more.`;
    const title = `The account ${price > session.balance ? "cannot" : "may be unable to"} pay for all of this.`;
    elements.push(createNotice("warning", title, advice));
  }
  if (price > getRemainingBudget()) {
    const advice = `It has ${formatCount(getRemainingBudget(), "credit")} left. Remove files, or ask your administrator.`;
    elements.push(createNotice("warning", "Your monthly budget does not cover all of this.", advice));
  }
  if (readyFiles.length < selectedFiles.size) {
    const title = `${formatCount(selectedFiles.size - readyFiles.length, "file")} will be left out.`;
    elements.push(createNotice("warning", title, "See the notes above."));
  }
  const storeButton = createButton(
    `${describeStoring(readyFiles)}${bundleInput.checked ? " as one filing" : ""}`,
    async () => {
      const selection = Object.assign(getElement("selection", HTMLElement), { inert: true });
      await storeFiles(readyFiles).catch(reviewSelection);
      selection.inert = false;
    },
  );
  storeButton.className = "primary";
  return [...elements, createActionBar(storeButton, clearButton)];
}

/** Withdraws the button that stores the selection, until each file is quoted under its current name. */
function reviewSelection() {
  getElement("selection", HTMLElement).hidden = selectedFiles.size === 0;
  if (selectedFiles.size === 0) return summary.clearResult();
  summary.runTask("Working out the price…", async (signal) => {
    await sleep(DEBOUNCE_DELAY_MS);
    try {
      /** @type {Prices} */
      const prices = await fetchJson("v1/prices", { signal });
      await Promise.all([quoteSelection(prices, signal), Promise.race([refreshBalance(), sleep(BALANCE_TIMEOUT_MS)])]);
      return describeSelection(prices);
    } catch (error) {
      return [createErrorNotice(toApiError(error)), createActionBar(createButton("Try again", reviewSelection))];
    }
  });
}

prefixInput.value = prefixInput.defaultValue = session?.rights?.prefix ?? "";
prefixInput.addEventListener("input", reviewSelection);
bundleInput.addEventListener("change", reviewSelection);
privateInput.addEventListener("change", () => {
  for (const file of selectedFiles) file.quotedPath = null;
  reviewSelection();
});
uploadEvents.addEventListener("release", (event) => {
  const path = /** @type {CustomEvent<string>} */ (event).detail;
  if ([...selectedFiles].some((file) => file.path === path)) reviewSelection();
});
registerUnloadPrompt(() => selectedFiles.size > 0);
registerFilePicker((pickedFiles) =>
  pickerResult.runTask("Listing the files…", async () => {
    for (const pickedFile of await pickedFiles) {
      const file = new SelectedFile(pickedFile);
      selectedFiles.add(file);
      getElement("selection-list", HTMLElement).append(file.row);
    }
    reviewSelection();
    getElement("selection", HTMLElement).scrollIntoView({ block: "nearest" });
  }),
);
