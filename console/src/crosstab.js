// The heat map of an audience's counts or sums in two dimensions.

import { postJson } from "./api.js";
import { createElement, createTable, setVariables } from "./dom.js";
import { computeShare, formatAmount, formatCount } from "./format.js";

/** A page with more cells is slow to lay out. The download has all. */
const MAX_ROW_COUNT = 100;
const MAX_COLUMN_COUNT = 50;

/**
 * @param {string} expression
 * @param {string[]} dimensions
 * @param {string} value what the cells add up, or "" to count
 * @param {AbortSignal} [signal]
 * @returns {Promise<import("./reports-view.js").Report>}
 */
export async function loadCrosstab(expression, dimensions, value, signal) {
  const request = { expression, dimensions, value: value || null };
  const response = await postJson("crosstab", request, signal);
  /** @type {{ labels: string[][], counts: (number | null)[], sums?: (string | null)[] }} */
  const { labels, counts, sums } = response;
  const [rowLabels, columnLabels] = labels;
  const weights = (sums ?? counts).map(Number);
  const maxWeight = weights.reduce((maximum, weight) => Math.max(maximum, weight), 0);
  const shownColumns = columnLabels.slice(0, MAX_COLUMN_COUNT);
  const rows = rowLabels.slice(0, MAX_ROW_COUNT).map((rowLabel, row) => [
    createElement("bdi", {}, rowLabel),
    ...shownColumns.map((columnLabel, column) => {
      const cell = row * columnLabels.length + column;
      const share = Math.max(0, computeShare(weights[cell], maxWeight));
      const title = `${formatCount(counts[cell])} users in ${rowLabel} and ${columnLabel}`;
      const sum = sums?.[cell];
      const text =
        sum === undefined ? formatCount(counts[cell]) : sum === null ? `${formatCount(null)} users` : formatAmount(sum);
      return setVariables(createElement("td", { title }, text), { share });
    }),
  ]);
  const table = createTable(
    "crosstab-table",
    ["", ...shownColumns.map((label) => createElement("bdi", {}, label))],
    rows,
  );
  const shownCount = rows.length * shownColumns.length;
  const notes = [
    sums === undefined ? "Users in each cell." : `The sum of ${value} in each cell.`,
    "A user counts in every cell that it matches.",
    shownCount < counts.length
      ? `Only ${formatCount(shownCount)} of ${formatCount(counts.length)} cells are shown.`
      : "",
  ];
  const content = [
    createElement("div", { className: "table-frame" }, table),
    createElement("p", { className: "message" }, notes.join(" ")),
  ];
  return { query: { path: "crosstab", request }, response, content };
}
