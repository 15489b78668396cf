/** @file Shows what a receipt states. */

import { createFieldList } from "./dom.js";

/** @param {import("./api.js").Receipt} receipt */
export function createReceiptFields(receipt) {
  return createFieldList({
    "File id": receipt.file_id,
    "SHA-256": receipt.sha256,
    Size: `${receipt.size.toLocaleString()} bytes`,
    Recorded: receipt.recorded_at,
    "Paid until": receipt.expires_at,
    Price: `${receipt.price.toLocaleString()} credits`,
    Account: receipt.account_id,
    Copies: `${receipt.replicas.length} as of block ${receipt.block_height}, which is under ${receipt.confirmation_depth} others`,
  });
}
