/** @file Keeps the network summary and the plots current. */

import { fetchJson, sleep } from "./api.js";
import { getElement } from "./dom.js";
import { createPlot } from "./plot.js";

/** @import { BlockActivity } from "./api.js" */

const REFRESH_INTERVAL_MS = 2000;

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

async function refreshNetwork() {
  const summary = getElement("network-summary", HTMLElement);
  try {
    /** @type {{network_id: string, blocks: BlockActivity[]}} */
    const { network_id: networkId, blocks } = await fetchJson("v1/network");
    const last = blocks.at(-1);
    const position = last
      ? `final block ${last.height} at ${new Date(last.timestamp_ms).toLocaleString()}`
      : "no final block yet";
    summary.textContent = `Network ${networkId.slice(0, 12)}, ${position}`;
    showPlots(blocks);
  } catch {
    summary.textContent = "The gateway does not answer.";
  }
}

async function followNetwork() {
  for (;;) {
    if (!document.hidden) await refreshNetwork();
    await sleep(REFRESH_INTERVAL_MS);
  }
}

followNetwork();
