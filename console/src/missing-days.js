// The note on a count's relative dates, and on the days that its tag ranges lack.

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const DATE = /\d{4}-(0[1-9]|1[0-2])-([0-2]\d|3[01])/g;
const MILLIS_PER_DAY = 86_400_000;
const MAX_RUN_COUNT = 6;

/** @param {{ today?: string, missing_days?: string[] }} response */
export function describeDates({ today, missing_days: days = [] }) {
  const sentences = today === undefined ? [] : [`Today is ${today}.`];
  if (days.length > 0) {
    const runs = listRuns(days);
    const rest = runs.length > MAX_RUN_COUNT ? " and others" : "";
    const subject =
      days.length === 1 ? "1 day has no tag, and counts" : `${formatCount(days.length)} days have no tag, and count`;
    sentences.push(`${subject} as empty: ${runs.slice(0, MAX_RUN_COUNT).join(", ")}${rest}.`);
  }
  return sentences.join(" ");
}

/** @param {{ today?: string, missing_days?: string[] }} response */
export function createDateNote(response) {
  const className = response.missing_days === undefined ? "message" : "message warning";
  return createElement("p", { className }, describeDates(response));
}

/**
 * Writes each run of consecutive days as a tag range.
 * @param {string[]} days
 */
function listRuns(days) {
  const runs = [];
  let runStart = 0;
  for (const [index, day] of days.entries()) {
    if (!listNextDays(day).includes(days[index + 1])) {
      runs.push(index === runStart ? day : `${days[runStart]} TO ${day}`);
      runStart = index + 1;
    }
  }
  return runs;
}

/**
 * Returns `tag` with the next day in place of a date, once for each date in it.
 * @param {string} tag
 */
function listNextDays(tag) {
  return [...tag.matchAll(DATE)].map(({ 0: date, index }) => {
    const nextDate = new Date(Date.parse(date) + MILLIS_PER_DAY).toJSON()?.slice(0, date.length);
    return tag.slice(0, index) + nextDate + tag.slice(index + date.length);
  });
}
