/** @file Shows a file's history, newest first. */

import { fetchJson } from "./api.js";
import { createElement, createNote } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/**
 * @typedef {{height: number, recorded_at: string, account_id?: string | null}} HistoryRecord
 * @typedef {HistoryRecord & {type: string, operator_id?: string, reason?: string}} HistoryEvent
 * @typedef {{deals: HistoryRecord[], events: HistoryEvent[], orders: HistoryEvent[],
 *   gaps: {missing_count: number}[]}} FileHistory
 */

/** @type {Record<string, string>} */
const EVENT_TEXTS = {
  deal_recorded: "Stored",
  withhold: "Withheld from the public",
  reinstate: "No longer withheld",
  audit_failed: "A copy failed a check",
  fraud_proven: "A copy was proven false",
  copy_suspended: "A copy stopped counting",
  copy_reinstated: "A copy counts again",
  repair_assigned: "A replacement copy was ordered",
  repair_cancelled: "A replacement copy was cancelled",
  repair_completed: "A replacement copy was completed",
  standby_started: "A spare copy was ordered",
  standby_changed: "A spare copy changed",
  standby_ended: "A spare copy ended",
  parity_started: "Recovery data began to protect the file",
  parity_lapsed: "Recovery data stopped protecting the file",
};

/** @param {HistoryEvent} event */
function createEventRow(event) {
  const text = EVENT_TEXTS[event.type] ?? event.type.replaceAll("_", " ");
  const facts = [
    event.account_id === null && "the archive's treasury",
    event.account_id && `account ${event.account_id.slice(0, 8)}`,
    event.operator_id && `operator ${event.operator_id.slice(0, 8)}`,
    "sequence" in event ? event.reason && `“${event.reason}”` : event.reason?.replaceAll("_", " "),
    `block ${event.height.toLocaleString()}`,
  ];
  const time = createElement("time", { dateTime: event.recorded_at }, formatTime(event.recorded_at));
  return createElement("li", {}, time, createElement("div", {}, text, createNote(facts.filter(Boolean).join(" · "))));
}

/**
 * Routine audits are counted, not listed.
 * @param {string} fileId
 * @param {boolean} isPublic Whether a read without a token has just succeeded.
 * @param {AbortSignal} signal
 */
export async function describeHistory(fileId, isPublic, signal) {
  /** @type {FileHistory} */
  const { deals, events, orders, gaps } = await fetchJson(`v1/files/${fileId}/history`, { signal });
  const notableEvents = [
    ...deals.map((deal) => ({ ...deal, type: "deal_recorded" })),
    ...orders,
    ...events.filter(({ type }) => type !== "audit_opened" && type !== "audit_passed"),
  ];
  notableEvents.sort((left, right) => left.height - right.height).reverse();
  const list = createElement("ol", { className: "history" }, ...notableEvents.map(createEventRow));
  const passedAudits = events.filter(({ type }) => type === "audit_passed");
  const lastAudit = passedAudits.at(-1);
  const missingCount = gaps.reduce((sum, gap) => sum + gap.missing_count, 0);
  const countText = formatCount(passedAudits.length, "routine check");
  const lastOrders = new Map(
    orders.toSorted((left, right) => left.height - right.height).map((order) => [order.account_id, order.type]),
  );
  const sentences = [
    isPublic &&
      [...lastOrders.values()].includes("withhold") &&
      "One account withholds this file, but it is public, because another account has stored the same content and does not withhold it.",
    lastAudit && `The copies have passed ${countText}, the last on ${formatTime(lastAudit.recorded_at)}.`,
    missingCount > 0 && `No operator that answers has ${formatCount(missingCount, "further event")} of this history.`,
  ];
  return [createNote(sentences.filter(Boolean).join(" ")), list];
}
