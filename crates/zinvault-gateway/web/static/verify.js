/** @file The form that checks a receipt. */

import { fetchJson } from "./api.js";
import { createElement, getSelectedFile, registerFormHandler } from "./dom.js";
import { createReceiptFields } from "./receipt.js";

registerFormHandler("verify", async (result) => {
  /** @type {import("./api.js").Receipt} */
  const receipt = await fetchJson("v1/receipts/verify", { method: "POST", body: getSelectedFile("verify-file") });
  result.append(
    createElement("p", { className: "success" }, "The receipt is valid."),
    createReceiptFields(receipt),
    createElement("a", { href: `#${receipt.file_id}` }, "See whether the copies exist today"),
  );
});
