// The bar chart of an audience's largest tags, compared with all users.

import { listTags, postJson } from "./api.js";
import { createElement, createPlaceholder, createTable, setVariables } from "./dom.js";
import { computeShare, formatCount, formatDecimal, formatShareOf } from "./format.js";

/** @typedef {{ count: number | null, base_count: number, tags: { tag: string, count: number | null, base_count: number }[] }} Breakdown */

const TOP_TAG_COUNT = 12;
const MAX_GROUP_COUNT = 8;
const GROUP_SCAN_PAGE_SIZE = 50;

/** An index within this factor of 1 is shown as neutral. */
const NEUTRAL_INDEX_FACTOR = 1.1;

/**
 * @param {string} expression
 * @param {string} prefix
 * @param {(tag: string) => void} selectTag
 * @param {AbortSignal} signal
 */
export async function loadBreakdown(expression, prefix, selectTag, signal) {
  const request = { expression, base: "ALL", prefix: prefix || null, top: TOP_TAG_COUNT };
  /** @type {Breakdown} */
  const audience = await postJson("breakdown", request, signal);
  if (audience.count === 0 || audience.tags.length === 0) {
    return createPlaceholder(audience.count === 0 ? "The audience is empty." : "No tag matches this prefix.");
  }
  const baselines = audience.tags.map(({ base_count }) => computeShare(base_count, audience.base_count));
  const scale = Math.max(computeShare(audience.tags[0].count, audience.count), ...baselines);
  const rows = audience.tags.map(({ tag, count }, row) => {
    const share = computeShare(count, audience.count);
    const baseline = baselines[row];
    const bar = createElement("div", { className: "bar" }, createElement("span"), createElement("i"));
    const title = `Narrow the audience to ${tag}`;
    return [
      createElement("button", { className: "link", value: tag, title, onclick: () => selectTag(tag) }, tag),
      setVariables(bar, { share: computeShare(share, scale), baseline: computeShare(baseline, scale) }),
      formatCount(count),
      formatShareOf(count, audience.count),
      count === null ? "–" : createIndex(computeShare(share, baseline)),
    ];
  });
  const table = createTable("breakdown-table", ["Tag", "", "Users", "Share", "Index"], rows);
  table.createCaption().append("Index: the share of the audience (bar) divided by the share of all users (mark).");
  return table;
}

/** @param {number} index */
function createIndex(index) {
  const direction = index > NEUTRAL_INDEX_FACTOR ? "above" : index < 1 / NEUTRAL_INDEX_FACTOR ? "below" : "";
  return createElement("span", { className: `index ${direction}` }, `${formatDecimal(index)}×`);
}

/**
 * Returns the first prefixes of the form `name:`, skipping over the rest of each group.
 * @param {AbortSignal} signal
 */
export async function listTagGroups(signal) {
  /** @type {Set<string>} */
  const groups = new Set();
  /** @type {string | null} */
  let fromTag = "";
  for (let pageCount = 0; fromTag !== null && pageCount < MAX_GROUP_COUNT; pageCount++) {
    const page = await listTags({ from_tag: fromTag }, GROUP_SCAN_PAGE_SIZE, signal);
    const prefixes = page.tags.map(({ tag }) => tag.slice(0, tag.indexOf(":") + 1));
    for (const prefix of prefixes.filter(Boolean)) {
      groups.add(prefix);
    }
    const lastPrefix = prefixes.at(-1);
    fromTag = lastPrefix && page.next_tag?.startsWith(lastPrefix) ? `${lastPrefix}\u{10FFFF}` : page.next_tag;
  }
  return [...groups].slice(0, MAX_GROUP_COUNT);
}
