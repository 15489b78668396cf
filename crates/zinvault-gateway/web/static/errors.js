/** @file Explains each failure in plain words, with the next step. */

import { ApiError } from "./api.js";
import { createDetails, createElement, createNotice } from "./dom.js";

/** @type {Record<string, [title: string, advice: string]>} */
const EXPLANATIONS = {
  no_connection: [
    "The gateway does not answer.",
    "Check your network connection. If it works, ask your administrator whether the gateway is running.",
  ],
  unauthorized: [
    "This access token is not known here.",
    "Sign in with the whole token that your administrator gave you. It may also have expired or been revoked.",
  ],
  forbidden: ["Your access token does not allow this.", "Nothing was stored or charged. Ask your administrator."],
  budget_exceeded: [
    "Your access token has used up its budget for this month.",
    "Nothing was charged. Wait for the next month, or ask your administrator for another token.",
  ],
  insufficient_balance: [
    "The account has too few credits.",
    "Nothing was charged. Ask your administrator to add credits, and then try again.",
  ],
  upload_failed: [
    "The archive did not save this file.",
    "Nothing was charged. Check the account's balance, and then try again.",
  ],
  name_taken: [
    "Another upload or change has used this name meanwhile.",
    "It may be this same file, and it may not have finished. Look the name up in “My files”. To keep two different files, remove this one and choose it again under another name.",
  ],
  file_too_large: ["This file is too large for the archive.", "Split it into smaller files, and store those."],
  archive_full: [
    "The archive is full, and takes no new files.",
    "Nothing was charged, and stored files are safe. It needs more operators, so tell your administrator.",
  ],
  busy: ["The gateway is busy.", "Try again in a minute."],
  unavailable: ["The archive does not answer right now.", "Try again in a few minutes."],
  paused: [
    "The archive is paused, because too few of its operators are working.",
    "No receipts are issued, and some files cannot be read. Files that you store now are saved when it recovers. If you have a deadline, tell your administrator.",
  ],
  syncing: ["The gateway is still connecting to the archive.", "Try again in a minute."],
  not_found: ["The archive has no file with this id.", "Copy the file id from the receipt, not the SHA-256 beside it."],
  withheld: [
    "This file is withheld from the public.",
    "Its history gives the reason, and its receipts stay valid. The account that stored it can sign in to download it.",
  ],
  bad_signature: ["The gateway has an outdated key for this account.", "Nothing was charged. Tell your administrator."],
  bad_request: ["The gateway refused this.", "Nothing was stored or charged. The details below give the reason."],
  invalid_receipt: [
    "This receipt is not valid.",
    "It was changed, or it is from another archive. Ask its sender for the original receipt file.",
  ],
  not_a_receipt: ["This file is not a receipt.", "Choose the receipt, whose name usually ends in “.receipt.json”."],
  only_accepted: [
    "This is a proof of acceptance, not a receipt.",
    "It is its sender's own statement of when it had the document. The command “zinvault verify --acceptance” checks it. Ask the sender for the receipt too.",
  ],
  compact_receipt: [
    "This receipt cannot be checked by itself.",
    "Part of its proof is in another file. Ask its sender for a complete receipt, or look up the file's id to download one.",
  ],
  private_file: [
    "This file is private.",
    "Only the account that stored it can read it, and whoever has got its key from that account.",
  ],
  not_a_key: ["This file is not a key.", "Choose the key, whose name usually ends in “.key.txt”."],
  wrong_key: ["This key is for another file.", "Each private file has its own key, and a public file needs none."],
  no_receipt_yet: ["This file has no receipt yet.", "It is still being saved. Try again in a minute."],
  invalid_file_id: [
    "This is not a file id.",
    "An id has 64 characters from 0 to 9 and a to f. Copy it from the receipt.",
  ],
  unreadable_file: [
    "The browser cannot read this file any more.",
    "It may have been moved or changed. Choose it again.",
  ],
  unknown: ["Something went wrong.", "Try again. If it happens again, give your administrator the details below."],
};

/** @param {unknown} error */
export function toApiError(error) {
  if (error instanceof ApiError) return error;
  const isFileError = error instanceof DOMException && ["NotReadableError", "NotFoundError"].includes(error.name);
  return new ApiError(isFileError ? "unreadable_file" : "unknown", String(error));
}

/** @param {{code: string, message: string}} error */
export function createErrorNotice({ code, message }) {
  const notice = createNotice(
    code === "withheld" ? "warning" : "error",
    ...(EXPLANATIONS[code] ?? EXPLANATIONS.unknown),
  );
  if (message) {
    const details = createDetails("Details", createElement("p", {}, message));
    notice.append(Object.assign(details, { open: code === "bad_request" || code === "forbidden" }));
  }
  return notice;
}
