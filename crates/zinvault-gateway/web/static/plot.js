/** @file Draws a time series as SVG. */

import { createElement } from "./dom.js";

const [WIDTH, HEIGHT] = [360, 170];
const [LEFT, RIGHT, TOP, BOTTOM] = [52, 356, 10, 148];

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Returns an axis limit of at least `value` whose half is a round integer.
 * @param {number} value
 */
function computeAxisLimit(value) {
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return step * Math.max(Math.ceil(value / step), 1);
}

/** @param {number} value */
function formatValue(value) {
  return value.toLocaleString(undefined, { maximumFractionDigits: 1 });
}

/**
 * @param {string} title
 * @param {string} unit
 * @param {{timeMs: number, value: number}[]} points At least one, oldest first.
 */
export function createPlot(title, unit, points) {
  const [first, last] = [points[0], points[points.length - 1]];
  const limit = computeAxisLimit(Math.max(...points.map((point) => point.value)));
  /** @param {number} timeMs */
  const getX = (timeMs) => LEFT + ((RIGHT - LEFT) * (timeMs - first.timeMs)) / Math.max(last.timeMs - first.timeMs, 1);
  /** @param {number} value */
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / limit;

  const valueAxis = [0, limit / 2, limit].flatMap((value) => [
    createSvgElement("line", { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: LEFT - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const timeAxis = [first, last].map(({ timeMs }, index) =>
    createSvgElement(
      "text",
      { x: index ? RIGHT : LEFT, y: HEIGHT - 4, "text-anchor": index ? "end" : "start" },
      new Date(timeMs).toLocaleTimeString(),
    ),
  );
  const line = createSvgElement("polyline", {
    points: points.map((point) => `${getX(point.timeMs)},${getY(point.value)}`).join(" "),
  });
  return createElement(
    "figure",
    {},
    createElement("figcaption", {}, `${title}: `, createElement("strong", {}, `${formatValue(last.value)} ${unit}`)),
    createSvgElement(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} over time` },
      ...valueAxis,
      ...timeAxis,
      line,
    ),
  );
}
