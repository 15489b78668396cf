/** @file Shows a file's history as a table. */

import { fetchJson } from "./api.js";
import { createElement } from "./dom.js";

/**
 * @typedef {{type: string, height: number, recorded_at?: string, operator_id?: string, reason?: string}} HistoryEvent
 * @typedef {{deal: {height: number, recorded_at: string}, seals: {height: number, operator_id: string}[],
 *   events: HistoryEvent[]}} FileHistory
 */

/**
 * @param {"th" | "td"} cellTagName
 * @param {string[]} cells
 */
function createRow(cellTagName, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTagName, {}, cell)));
}

/** @param {HistoryEvent} event */
function createEventRow(event) {
  const description = (event.reason ? `${event.type}: ${event.reason}` : event.type).replaceAll("_", " ");
  return createRow("td", [String(event.height), description, event.operator_id ?? "", event.recorded_at ?? ""]);
}

/**
 * A failure becomes a note, since the rest of the look-up is useful without the history.
 * @param {string} path
 */
export async function createHistoryView(path) {
  try {
    /** @type {FileHistory} */
    const { deal, seals, events } = await fetchJson(path);
    const records = [
      { ...deal, type: "deal_recorded" },
      ...seals.map((seal) => ({ ...seal, type: "copy_sealed" })),
      ...events,
    ];
    records.sort((left, right) => right.height - left.height);
    const rows = [createRow("th", ["Block", "Event", "Operator", "Time"]), ...records.map(createEventRow)];
    return createElement("div", { className: "scroll" }, createElement("table", {}, ...rows));
  } catch (error) {
    return createElement("p", { className: "note" }, `The history is not available. ${error}`);
  }
}
