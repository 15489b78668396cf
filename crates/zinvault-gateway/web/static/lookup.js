/** @file The form that shows a file's holders and history. The URL fragment can name the file. */

import { fetchJson } from "./api.js";
import { createElement, createFieldList, getElement, registerFormHandler } from "./dom.js";
import { createHistoryView } from "./history.js";

const input = getElement("lookup-id", HTMLInputElement);
const STATE_TEXTS = { pending: "pending", available: "saved", unreachable: "no holder answers", expired: "expired" };

registerFormHandler("lookup", async (result) => {
  const path = `v1/files/${input.value.trim()}`;
  /** @type {import("./api.js").FileStatus} */
  const status = await fetchJson(`${path}/status`);
  result.append(
    createFieldList({
      State: `${STATE_TEXTS[status.availability ?? "pending"]}, ${status.replicas.length} of 3 sealed copies`,
      Size: `${status.size.toLocaleString()} bytes`,
      Holders: status.replicas.map((replica) => replica.operator_id).join("\n") || "none",
    }),
  );
  if (status.state === "saved") {
    const fileLink = createElement("a", { href: path, download: status.file_id }, "Download the file");
    const receiptLink = createElement(
      "a",
      { href: `${path}/receipt`, download: `${status.file_id}.json` },
      "Download its receipt",
    );
    result.append(createElement("p", {}, fileLink, " · ", receiptLink));
  }
  result.append(
    createElement("h3", {}, "Deals, seals, audits and repairs"),
    await createHistoryView(`${path}/history`),
  );
});

function lookUpFragment() {
  if (!location.hash) return;
  input.value = location.hash.slice(1);
  input.form?.requestSubmit();
  input.scrollIntoView({ block: "center" });
}

addEventListener("hashchange", lookUpFragment);
lookUpFragment();
