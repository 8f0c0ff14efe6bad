// The heat map of pairwise intersections.

import { isExpressionError, postJson } from "./api.js";
import { createElement, createPlaceholder, createTable, describeError, setVariables } from "./dom.js";
import { computeShare, formatCompact, formatCount, formatShareOf } from "./format.js";
import { createDateNote } from "./missing-days.js";
import { listOperands } from "./syntax.js";

/** More columns do not fit beside the breakdown. */
const MAX_COMPARISON_COUNT = 5;

/**
 * Compares the audience with `comparisons`, and with its own tags in the columns that remain.
 * @param {string} expression
 * @param {string[]} comparisons
 * @param {AbortSignal} signal
 */
export async function loadOverlap(expression, comparisons, signal) {
  const listOthers = (/** @type {string[]} */ candidates) =>
    [...new Set(candidates)].filter((other) => other !== expression.trim());
  const operands = listOthers(listOperands(expression)).slice(0, MAX_COMPARISON_COUNT);
  const candidates = listOthers([...comparisons, ...operands]);
  if (candidates.length === 0) {
    return createPlaceholder("Combine several tags, or add an expression to compare with.");
  }
  const loadContent = async (/** @type {string[]} */ others) => [
    ...others
      .slice(MAX_COMPARISON_COUNT)
      .filter((other) => comparisons.includes(other))
      .map((other) => createOmission(other, `the limit is ${MAX_COMPARISON_COUNT} comparisons; remove another one`)),
    ...(others.length === 0 ? [] : await loadTable(expression, others.slice(0, MAX_COMPARISON_COUNT), signal)),
  ];
  try {
    return createElement("div", {}, ...(await loadContent(candidates)));
  } catch (error) {
    if (!isExpressionError(error)) {
      throw error;
    }
  }
  // One invalid expression fails the whole request, so each is checked alone.
  const messages = await Promise.all(candidates.map((other) => checkComparison(other, signal)));
  const content = await loadContent(candidates.filter((_, index) => messages[index] === null));
  return createElement("div", {}, ...messages.filter((message) => message !== null), ...content);
}

/**
 * @param {string} expression
 * @param {string} reason
 */
function createOmission(expression, reason) {
  return createElement("p", { className: "message error" }, `Left out ${expression}: ${reason}`);
}

/**
 * Returns a message if the node refuses `expression`, and otherwise null.
 * @param {string} expression
 * @param {AbortSignal} signal
 */
async function checkComparison(expression, signal) {
  try {
    await postJson("count", { expression }, signal);
    return null;
  } catch (error) {
    if (!isExpressionError(error)) {
      throw error;
    }
    return createOmission(expression, describeError(error));
  }
}

/**
 * @param {string} expression
 * @param {string[]} others
 * @param {AbortSignal} signal
 */
async function loadTable(expression, others, signal) {
  /** @type {{ counts: (number | null)[][], missing_days?: string[] }} */
  const { counts, missing_days } = await postJson("overlap", { expressions: [expression, ...others] }, signal);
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
      const cell = createElement(
        "td",
        { className: share > 0.7 ? "dark" : "", title },
        count === null ? formatCompact(count) : formatShareOf(count, rowCounts[row]),
      );
      return setVariables(cell, { share });
    }),
  ]);
  const table = createTable("overlap-table", ["", ...names.map((_, index) => createKey(index))], rows);
  table.createCaption().append("Share of the row's users who are in the column too. The diagonal shows sizes.");
  return missing_days === undefined ? [table] : [table, createDateNote({ missing_days })];
}
