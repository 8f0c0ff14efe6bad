// The heat map of pairwise intersections.

import { postJson } from "./api.js";
import { createElement, createPlaceholder, createTable, setVariables } from "./dom.js";
import { computeShare, formatCompact, formatCount, formatShare } from "./format.js";
import { listOperands } from "./syntax.js";

/** More columns do not fit beside the breakdown. */
export const MAX_COMPARISON_COUNT = 5;

/**
 * Compares the audience with `comparisons`, and with its own tags in the columns that remain.
 * @param {string} expression
 * @param {string[]} comparisons
 * @param {AbortSignal} signal
 */
export async function loadOverlap(expression, comparisons, signal) {
  const others = [...new Set([...comparisons, ...listOperands(expression)])]
    .filter((other) => other !== expression.trim())
    .slice(0, MAX_COMPARISON_COUNT);
  if (others.length === 0) {
    return createPlaceholder("Combine several tags, or add an expression to compare with.");
  }
  /** @type {{ counts: number[][] }} */
  const { counts } = await postJson("overlap", { expressions: [expression, ...others] }, signal);
  const names = ["Audience", ...others];
  const createKey = (/** @type {number} */ index) =>
    createElement("span", { className: "key", title: names[index] }, String.fromCharCode("A".charCodeAt(0) + index));
  const rows = counts.map((rowCounts, row) => [
    createElement("div", { title: names[row] }, createKey(row), names[row]),
    ...rowCounts.map((count, column) => {
      if (row === column) {
        return createElement("td", { className: "diagonal", title: formatCount(count) }, formatCompact(count));
      }
      const share = computeShare(count, rowCounts[row]);
      const title = `${formatCount(count)} users are in both ${names[row]} and ${names[column]}`;
      const cell = createElement("td", { className: share > 0.7 ? "dark" : "", title }, formatShare(share));
      return setVariables(cell, { share });
    }),
  ]);
  const table = createTable("overlap-table", ["", ...names.map((_, index) => createKey(index))], rows);
  table.createCaption().append("Share of the row's users who are in the column too. The diagonal shows sizes.");
  return table;
}
