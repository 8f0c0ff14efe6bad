// The totals of an audience's values, and their distribution.

import { postJson } from "./api.js";
import { createElement, createPlaceholder, createTable, setVariables } from "./dom.js";
import { computeShare, formatAmount, formatCount, formatShareOf } from "./format.js";

const MAX_BUCKET_COUNT = 12;

/** A bound is a value, so it has at most this many decimal places and an absolute value below the limit. */
const MAX_SCALE = 6;
const VALUE_LIMIT = 1e12;

/**
 * @param {string} expression
 * @param {string} value
 * @param {string} boundsText numbers between commas, semicolons or spaces; "" chooses them
 * @param {AbortSignal} [signal]
 * @returns {Promise<import("./reports-view.js").Report>}
 */
export async function loadHistogram(expression, value, boundsText, signal) {
  let bounds = parseBounds(boundsText);
  if (bounds.length === 0) {
    const { minimum = "0", maximum = "0", sum } = await postJson("aggregate", { expression, value }, signal);
    bounds = chooseBounds(Number(minimum), Number(maximum), !`${minimum}${maximum}${sum}`.includes("."));
  }
  const request = { expression, value, bounds };
  const query = { path: "aggregate", request };
  const response = await postJson("aggregate", request, signal);
  if (response.count === 0) {
    return { query, response, content: [createPlaceholder("No user of the audience has this value.")] };
  }
  if (response.sum === null) {
    const text = `The values are withheld, since ${formatCount(null)} users of the audience have one other than 0.`;
    return { query, response, content: [createPlaceholder(text)] };
  }
  /** @type {(number | null)[]} */
  const counts = response.histogram ?? [response.count];
  const rows = counts.map((count, bucket) => {
    const bar = createElement("div", { className: "bar" }, createElement("span"));
    return [
      describeBucket(bounds[bucket - 1], bounds[bucket]),
      setVariables(bar, { share: computeShare(count, Math.max(...counts.map(Number))) }),
      formatCount(count),
      formatShareOf(count, response.count),
    ];
  });
  const totals = [
    ["Users", formatCount(response.count)],
    ["Sum", formatAmount(response.sum)],
    ["Mean", formatAmount(response.mean)],
    ["Minimum", formatAmount(response.minimum)],
    ["Maximum", formatAmount(response.maximum)],
  ].map(([name, text]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, text)));
  const content = [
    createElement("dl", { className: "report-totals" }, ...totals),
    createTable("breakdown-table", ["Value", "", "Users", "Share"], rows),
  ];
  return { query, response, content };
}

/**
 * Refuses text that the browser's locale reads as other numbers, such as 1,500 in English, or 9,99 and 1.000 in German.
 * @param {string} text
 */
function parseBounds(text) {
  const parts = new Intl.NumberFormat().formatToParts(1234567.5);
  const [group, decimal] = ["group", "decimal"].map((name) => parts.find(({ type }) => type === name)?.value ?? "");
  const groupClass = /\s/.test(group) ? "\\s" : `[${group}]`;
  const grouped = `[1-9]\\d{0,2}(${groupClass}\\d{2,3})*${groupClass}\\d{3}([${decimal}]\\d+)?`;
  const localNumber = new RegExp(`^[-+]?(${grouped}${decimal === "." ? "" : `|\\d+[${decimal}]\\d+`})$`);
  const ambiguous = [/;|,\s/, /;|,?\s/]
    .flatMap((separator) => text.split(separator))
    .find((item) => localNumber.test(item.trim()));
  if (ambiguous !== undefined) {
    throw new Error(
      `The bounds "${ambiguous.trim()}" have two readings. Write numbers with a point for decimals and without thousands separators, and put semicolons between them: 9.99; 1500`,
    );
  }
  return text.split(/[\s,;]+/).filter(Boolean);
}

/**
 * Returns the multiples of 1, 2 or 5 times a power of ten that lie above `minimum` and not above `maximum`.
 * @param {number} minimum
 * @param {number} maximum
 * @param {boolean} hasOnlyIntegers
 */
export function chooseBounds(minimum, maximum, hasOnlyIntegers) {
  const minStep = Math.max((maximum - minimum) / (MAX_BUCKET_COUNT - 1), hasOnlyIntegers ? 1 : 10 ** -MAX_SCALE);
  const exponent = Math.floor(Math.log10(minStep));
  const step = ([1, 2, 5].find((factor) => factor * 10 ** exponent >= minStep) ?? 10) * 10 ** exponent;
  const bounds = Array.from({ length: MAX_BUCKET_COUNT }, (_, index) =>
    ((Math.floor(minimum / step) + index) * step).toFixed(Math.min(MAX_SCALE, Math.max(0, -exponent))),
  );
  return [...new Set(bounds)].filter(
    (bound) => Number(bound) > minimum && Number(bound) <= maximum && Math.abs(Number(bound)) < VALUE_LIMIT,
  );
}

/**
 * @param {string | undefined} lowerBound
 * @param {string | undefined} upperBound
 */
function describeBucket(lowerBound, upperBound) {
  if (lowerBound === undefined) {
    return upperBound === undefined ? "All" : `Below ${formatAmount(upperBound)}`;
  }
  return `${formatAmount(lowerBound)} ${upperBound === undefined ? "or more" : `to below ${formatAmount(upperBound)}`}`;
}
