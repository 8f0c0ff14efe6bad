// Number formats, in the browser's locale.

const formatInteger = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 }).format;

/** That of the last response with one. A null count means fewer users than this. */
let minAudienceSize = 0;

/** @param {number} size */
export function setMinAudienceSize(size) {
  minAudienceSize = size;
}

/** @param {number | bigint | null} count */
export function formatCount(count) {
  return count === null ? `fewer than ${formatInteger(minAudienceSize)}` : formatInteger(count);
}

const compactFormat = new Intl.NumberFormat(undefined, { notation: "compact", maximumSignificantDigits: 3 });

/**
 * Rounds only where a unit such as K shows it. Some locales have no unit for thousands.
 * @param {number | bigint | null} count
 */
export function formatCompact(count) {
  if (count === null) {
    return `<${formatInteger(minAudienceSize)}`;
  }
  const hasUnit = compactFormat.formatToParts(count).some(({ type }) => type === "compact");
  return hasUnit ? compactFormat.format(count) : formatCount(count);
}

export const formatDecimal = new Intl.NumberFormat(undefined, { minimumFractionDigits: 2, maximumFractionDigits: 2 })
  .format;

const amountFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 6 });

/**
 * Keeps every digit of a decimal, which a number would round.
 * @param {string} decimal
 */
export function formatAmount(decimal) {
  return amountFormat.format(/** @type {`${number}`} */ (decimal));
}

const formatPercent = new Intl.NumberFormat(undefined, { style: "percent", maximumFractionDigits: 1 }).format;

/**
 * Returns `part / whole`, or 0 if the whole is empty or either is withheld.
 * @param {number | null} part
 * @param {number | null} whole
 */
export function computeShare(part, whole) {
  return part && whole ? part / whole : 0;
}

/**
 * Shows `part / whole` as a percentage, or a dash if either is withheld.
 * @param {number | null} part
 * @param {number | null} whole
 */
export function formatShareOf(part, whole) {
  return part === null || whole === null ? "–" : formatShare(Math.min(1, computeShare(part, whole)));
}

/**
 * Shows 0% and 100% only when they are exact.
 * @param {number} share
 */
export function formatShare(share) {
  const step = 0.001;
  if (share > 0 && share < step) {
    return `<${formatPercent(step)}`;
  }
  return share < 1 && share > 1 - step ? `>${formatPercent(1 - step)}` : formatPercent(share);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** index).toLocaleString(undefined, { maximumSignificantDigits: 3 })} ${units[index]}`;
}
