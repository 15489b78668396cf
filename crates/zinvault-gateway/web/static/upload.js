/** @file The upload form, with live progress up to the receipt. */

import { ApiError, fetchJson, sendFile, sleep } from "./api.js";
import { createElement, createFieldList, getElement, getSelectedFile, registerFormHandler } from "./dom.js";
import { createReceiptFields } from "./receipt.js";

/** @import { Pending, Progress, Receipt } from "./api.js" */

const POLL_INTERVAL_MS = 500;
/** The part of the progress bar that stands for the transfer to the gateway. */
const TRANSFER_FRACTION = 0.2;

/**
 * @param {Progress} progress
 * @returns {[fraction: number, text: string]}
 */
function describeProgress(progress) {
  switch (progress.stage) {
    case "sending":
      return [TRANSFER_FRACTION, "Sending to three holders"];
    case "sent":
      return [0.3, "Sent, waiting for a block"];
    case "recorded":
      return [0.4, "Recorded in a block"];
    case "sealed":
      return [0.45, `Sealed ${progress.replica_count}/3`];
    case "buried":
      return [
        0.5 + (0.5 * progress.depth) / progress.confirmation_depth,
        `Buried ${progress.depth}/${progress.confirmation_depth}`,
      ];
  }
}

/**
 * Polls through temporary failures, since the upload survives a restart of the gateway.
 * @param {string} fileId
 * @param {string} token Selects the receipt of this account.
 * @param {(progress: Progress) => void} reportProgress
 */
async function waitForReceipt(fileId, token, reportProgress) {
  const options = { headers: { Authorization: `Bearer ${token}` } };
  for (;;) {
    try {
      /** @type {Receipt | Pending} */
      const response = await fetchJson(`v1/files/${fileId}/receipt?wait_ms=${POLL_INTERVAL_MS}`, options);
      if (!("progress" in response)) return response;
      reportProgress(response.progress);
    } catch (error) {
      if (error instanceof ApiError && !error.isTemporary) throw error;
      await sleep(POLL_INTERVAL_MS);
    }
  }
}

registerFormHandler("upload", async (result) => {
  const token = getElement("upload-token", HTMLInputElement).value.trim();
  const [label, bar] = [createElement("p", {}), createElement("progress", { ariaLabel: "Upload progress" })];
  /** @type {(fraction: number, text: string) => void} */
  const showProgress = (fraction, text) => {
    bar.value = fraction;
    label.textContent = `${text}. The file is not saved yet.`;
  };
  result.append(label, bar);

  const { file_id: fileId } = await sendFile(getSelectedFile("upload-file"), token, (fraction) =>
    showProgress(fraction * TRANSFER_FRACTION, `Sending to the gateway, ${Math.floor(100 * fraction)}%`),
  );
  result.append(createFieldList({ "File id": fileId }));
  const receipt = await waitForReceipt(fileId, token, (progress) => showProgress(...describeProgress(progress)));

  const href = URL.createObjectURL(new Blob([JSON.stringify(receipt, null, 2)], { type: "application/json" }));
  result.replaceChildren(
    createElement("p", { className: "success" }, "The file is saved."),
    createReceiptFields(receipt),
    createElement("a", { href, download: `${fileId}.json` }, "Save the receipt"),
  );
});
