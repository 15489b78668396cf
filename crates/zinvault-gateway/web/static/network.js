/** @file Keeps the warning about outages and the plots current. */

import { fetchJson, sleep } from "./api.js";
import { getElement } from "./dom.js";
import { createErrorNotice, toApiError } from "./errors.js";
import { formatTime } from "./format.js";
import { createPlot } from "./plot.js";

/** @import { BlockActivity } from "./api.js" */

const REFRESH_INTERVAL_MS = 2000;

/** @type {string | undefined} The error code of the warning on display. */
let warningCode;

/** @type {[title: string, unit: string, getValue: (block: BlockActivity & {intervalMs: number}) => number][]} */
const PLOTS = [
  ["Block interval", "s", (block) => block.intervalMs / 1000],
  ["Upload rate", "a minute", (block) => (60_000 * block.deal_count) / block.intervalMs],
  ["Repair backlog", "volumes", (block) => block.repair_backlog],
];

/** @param {BlockActivity[]} blocks Oldest first, with gaps where the gateway reached no operator. */
function showPlots(blocks) {
  const timedBlocks = blocks.flatMap((block, index) => {
    const parent = blocks[index - 1];
    return parent?.height === block.height - 1
      ? [{ ...block, intervalMs: Math.max(block.timestamp_ms - parent.timestamp_ms, 1) }]
      : [];
  });
  if (timedBlocks.length === 0) return;
  const plots = PLOTS.map(([title, unit, getValue]) =>
    createPlot(
      title,
      unit,
      timedBlocks.map((block) => ({ timeMs: block.timestamp_ms, value: getValue(block) })),
    ),
  );
  getElement("plots", HTMLElement).replaceChildren(...plots);
}

export async function refreshPlots() {
  if (getElement("network-view", HTMLElement).hidden) return;
  /** @type {{network_id: string, blocks: BlockActivity[]} | null} */
  const network = await fetchJson("v1/network").catch(() => null);
  if (!network) return;
  const last = network.blocks.at(-1);
  const position = last ? `last final block ${last.height} on ${formatTime(last.timestamp_ms)}` : "no final block yet";
  getElement("network-summary", HTMLElement).textContent = `Network ${network.network_id.slice(0, 12)}, ${position}.`;
  showPlots(network.blocks);
}

/** Returns whether the ledger has stopped, so that its record of copies may be out of date. */
export function isArchivePaused() {
  return warningCode === "paused" || warningCode === "syncing";
}

async function fetchWarning() {
  /** @type {{pause_reason: string | null}} */
  const status = await fetchJson("v1/status");
  return status.pause_reason === null ? null : { code: "paused", message: status.pause_reason };
}

async function refreshWarning() {
  const warning = await fetchWarning().catch(toApiError);
  if (warning?.code === warningCode) return;
  warningCode = warning?.code;
  getElement("warning", HTMLElement).replaceChildren(...(warning ? [createErrorNotice(warning)] : []));
}

async function followNetwork() {
  for (;;) {
    if (!document.hidden) await Promise.all([refreshWarning(), refreshPlots()]);
    await sleep(REFRESH_INTERVAL_MS);
  }
}

followNetwork();
