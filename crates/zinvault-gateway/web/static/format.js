/** @file Formats values for people, in the browser's locale and time zone. */

const SIZE_UNITS = ["byte", "kilobyte", "megabyte", "gigabyte"];
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });

/**
 * @param {number} count
 * @param {string} noun Its plural must end in "s".
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  if (byteCount < 1000) return formatCount(byteCount, "byte");
  const exponent = Math.min(Math.floor(Math.log10(byteCount) / 3), SIZE_UNITS.length - 1);
  const unit = SIZE_UNITS[exponent];
  return (byteCount / 1000 ** exponent).toLocaleString(undefined, { style: "unit", unit, maximumFractionDigits: 1 });
}

/** @param {string | number} time RFC 3339, or milliseconds since 1970. */
export function formatDate(time) {
  return DATE_FORMAT.format(new Date(time));
}

/** @param {string | number} time RFC 3339, or milliseconds since 1970. */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}
