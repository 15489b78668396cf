/** @file Checks a receipt at the gateway, and a document against it in the browser. */

import { ApiError, fetchJson, hasErrorCode } from "./api.js";
import {
  createActionBar,
  createElement,
  createFieldList,
  createFileLink,
  createIdLabel,
  createNotice,
  getElement,
} from "./dom.js";
import { formatCount, formatDate, formatTime } from "./format.js";
import { computeStoredSize, fetchContent } from "./private.js";
import { ResultArea } from "./result-area.js";
import { computeSha256 } from "./sha256.js";

/** @import { Receipt } from "./api.js" */

/** The gateway's limit. */
const MAX_RECEIPT_BYTES = 2 << 20;

const receiptInput = getElement("check-receipt", HTMLInputElement);
const documentInput = getElement("check-document", HTMLInputElement);
const keyInput = getElement("check-key", HTMLInputElement);
const result = new ResultArea(getElement("check-result", HTMLElement));

/**
 * Sends only what looks like a receipt, so a document in the wrong field stays on this computer.
 * @param {File} file
 * @param {AbortSignal} signal
 * @returns {Promise<Receipt>}
 */
async function verifyReceipt(file, signal) {
  // Without its zero bytes, the ASCII of a receipt that an editor saved as UTF-16 reads as UTF-8.
  const text = file.size <= MAX_RECEIPT_BYTES ? (await file.text()).replaceAll("\0", "") : "";
  if (!text.includes('"file_id"') || !text.includes('"network_id"')) throw new ApiError("not_a_receipt");
  if (text.includes('"acceptance"') && !text.includes('"proofs"')) throw new ApiError("only_accepted");
  if (text.includes('"chain_hash"') && !text.includes('"chain"')) throw new ApiError("compact_receipt");
  return fetchJson("v1/receipts/verify", { body: file, signal });
}

/**
 * A private file's receipt names its ciphertext, so the gateway supplies the plaintext. Null if that needs a key.
 * @param {import("./api.js").BundleFile} receipt Or one file of a bundle's receipt.
 * @param {File} file
 * @param {AbortSignal} signal
 */
async function compareDocument(receipt, file, signal) {
  if (file.size === receipt.size && (await computeSha256(file, signal)) === receipt.sha256) return true;
  if (computeStoredSize(file.size) !== receipt.size) return false;
  try {
    const content = await fetchContent(receipt.file_id, keyInput.files?.[0], signal);
    return (await computeSha256(content, signal)) === (await computeSha256(file, signal));
  } catch (error) {
    if (hasErrorCode(error, "private_file")) return null;
    throw error;
  }
}

/**
 * Returns the one of `candidates` that `file` is, or null if that needs a key.
 * @param {import("./api.js").BundleFile[]} candidates
 * @param {File} file
 * @param {AbortSignal} signal
 */
async function findDocument(candidates, file, signal) {
  let needsKey = false;
  for (const candidate of candidates) {
    const isMatch = await compareDocument(candidate, file, signal).catch((error) =>
      candidates.length > 1 && hasErrorCode(error, "wrong_key") ? null : Promise.reject(error),
    );
    if (isMatch) return candidate;
    needsKey ||= isMatch === null;
  }
  return needsKey ? null : undefined;
}

/**
 * @param {Receipt} receipt
 * @param {File | undefined} file
 * @param {AbortSignal} signal
 */
async function createVerdict(receipt, file, signal) {
  if (!file) {
    const advice = "No document has been compared with it. Choose one above to see whether the receipt is for it.";
    return createNotice("info", "The receipt is valid.", advice);
  }
  const match = await findDocument(receipt.bundle?.files ?? [receipt], file, signal);
  if (match === null) {
    const advice = "To compare the document with it, choose the file's key above, or sign in with its account.";
    return createNotice("info", "The receipt is valid, but it is for a private file.", advice);
  }
  if (match) {
    const role = receipt.bundle ? `, as ${match.path ? `“${match.path}”` : "a file"} of this filing` : "";
    const text = `The archive recorded exactly the contents of “${file.name}” on ${formatTime(receipt.recorded_at)}${role}.`;
    return createNotice("success", "The receipt is valid, and it is for this document.", text);
  }
  const text = `It is a real receipt, but for other contents than those of “${file.name}”. Even saving a document again can change it, so try the original file.`;
  return createNotice("error", "The receipt is not for this document.", text);
}

function checkReceipt() {
  const [receiptFile, documentFile] = [receiptInput.files?.[0], documentInput.files?.[0]];
  if (!receiptFile) return result.clearResult();
  result.runTask("Checking…", async (signal) => {
    const receipt = await verifyReceipt(receiptFile, signal);
    const { acceptance, bundle } = receipt;
    const fields = createFieldList({
      Receipt: receiptFile.name,
      Accepted: acceptance?.key_confirmed
        ? `${formatTime(acceptance.accepted_at)}, as the account itself claims`
        : undefined,
      Recorded: formatTime(receipt.recorded_at),
      "Paid until": formatDate(receipt.expires_at),
      Size: formatCount(bundle?.files.reduce((sum, file) => sum + file.size, 0) ?? receipt.size, "byte"),
      Price: formatCount((bundle ?? receipt).price, "credit"),
      "Stored by account": createIdLabel(receipt.account_id),
      [bundle ? "Filing id" : "File id"]: createIdLabel(receipt.file_id),
      "SHA-256": bundle ? undefined : createIdLabel(receipt.sha256),
      Files: bundle?.files.map((file) =>
        createElement("div", {}, createFileLink(file.file_id, file.path ?? file.file_id)),
      ),
    });
    const link = createFileLink(receipt.file_id, "See whether the copies exist today");
    return [await createVerdict(receipt, documentFile, signal), fields, ...(bundle ? [] : [createActionBar(link)])];
  });
}

receiptInput.form?.addEventListener("change", checkReceipt);
// Chromium fires `cancel` when the same path is chosen again, although the file may have changed on disk.
for (const input of [receiptInput, documentInput, keyInput]) {
  input.addEventListener("cancel", () => {
    input.value = "";
    result.clearResult();
  });
}
receiptInput.form?.addEventListener("reset", () => result.clearResult());
receiptInput.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  checkReceipt();
});
