// The chart of ranges along the ID space: their load above, and a row of replicas for each node.

import { createElement, setVariables } from "./dom.js";
import { computeShare, formatBytes, formatCompact, formatCount, formatDecimal } from "./format.js";
import { hasStringIds } from "./id-type.js";

/**
 * @typedef {object} RangeStatus
 * @property {string} range_id
 * @property {string} from_id
 * @property {string | null} to_id
 * @property {string[]} replicas
 * @property {string | null} leader
 * @property {string[]} in_sync_replicas
 * @property {string[]} learners
 * @property {number | null} stored_bytes null without a leader, like the two rates
 * @property {number | null} updates_per_second
 * @property {number | null} evaluation_cores
 */
/** @typedef {keyof typeof METRIC_FORMATS} Metric */

export const METRIC_FORMATS = {
  stored_bytes: formatBytes,
  updates_per_second: (/** @type {number} */ rate) => `${formatCompact(Math.round(rate))}/s`,
  evaluation_cores: (/** @type {number} */ cores) => `${formatDecimal(cores)} cores`,
};

/** Widths follow ID spans within this factor of the median, so that a sparse range does not hide the others. */
const MAX_WIDTH_FACTOR = 4;

const AXIS_LABEL_COUNT = 8;

/**
 * @param {Metric} metric
 * @param {RangeStatus[]} ranges
 */
export function formatMetricSum(metric, ranges) {
  const values = ranges.map((range) => range[metric]);
  return values.every((value) => value !== null)
    ? METRIC_FORMATS[metric](values.reduce((sum, value) => sum + value, 0))
    : "unknown";
}

/** @param {RangeStatus} range */
export function formatBounds(range) {
  return `${formatCount(BigInt(range.from_id))} – ${range.to_id === null ? "end" : formatCount(BigInt(range.to_id))}`;
}

/**
 * @param {RangeStatus} range
 * @param {string} nodeId
 * @param {string[]} downNodeIds
 */
export function getReplicaState(range, nodeId, downNodeIds) {
  if (downNodeIds.includes(nodeId)) {
    return "down";
  }
  if (range.learners.includes(nodeId)) {
    return "learner";
  }
  if (range.leader === null) {
    return "unavailable";
  }
  if (range.leader === nodeId) {
    return "leader";
  }
  return range.in_sync_replicas.includes(nodeId) ? "follower" : "lagging";
}

/**
 * Returns each range's horizontal position, as fractions of the chart's width.
 * @param {RangeStatus[]} ranges
 */
function computeColumns(ranges) {
  const spans = ranges.map(({ from_id, to_id }) => (to_id === null ? null : Number(BigInt(to_id) - BigInt(from_id))));
  const bounded = spans.filter((span) => span !== null).sort((left, right) => left - right);
  const median = bounded[Math.floor(bounded.length / 2)] ?? 1;
  const widths = spans.map((span) =>
    Math.min(MAX_WIDTH_FACTOR, Math.max(1 / MAX_WIDTH_FACTOR, (span ?? median) / median)),
  );
  const totalWidth = widths.reduce((sum, width) => sum + width, 0);
  let end = 0;
  return widths.map((width) => {
    end += width;
    return { left: (end - width) / totalWidth, width: width / totalWidth };
  });
}

/**
 * @param {RangeStatus[]} ranges
 * @param {string[]} nodeIds
 * @param {string[]} downNodeIds
 * @param {Metric} metric
 */
export function createRangeMap(ranges, nodeIds, downNodeIds, metric) {
  const columns = computeColumns(ranges);
  const loads = ranges.map((range) => range[metric]).filter((load) => load !== null);
  const maxLoad = Math.max(0, ...loads);
  const loadTrack = createElement("div", { className: "track load" });
  const axis = createElement("div", { className: "track axis" });
  const tracks = new Map(nodeIds.map((nodeId) => [nodeId, createElement("div", { className: "track" })]));
  let nextLabelLeft = 0;
  for (const [index, range] of ranges.entries()) {
    const column = columns[index];
    const title = `Range ${range.range_id}: ${formatBounds(range)}, ${formatMetricSum(metric, [range])}`;
    const bar = createElement("span", { className: range.leader === null ? "unavailable" : "", title });
    loadTrack.append(setVariables(bar, { ...column, share: computeShare(range[metric] ?? 0, maxLoad) }));
    for (const nodeId of [...range.replicas, ...range.learners]) {
      const replica = createElement("span", {
        className: `replica ${getReplicaState(range, nodeId, downNodeIds)}`,
        title,
      });
      tracks.get(nodeId)?.append(setVariables(replica, column));
    }
    if (column.left >= nextLabelLeft && column.left < 0.97) {
      nextLabelLeft = column.left + 1 / (AXIS_LABEL_COUNT + 1);
      axis.append(setVariables(createElement("span", {}, formatCompact(BigInt(range.from_id))), column));
    }
  }
  const createLabel = (/** @type {string} */ text) => createElement("span", { className: "track-label" }, text);
  return createElement(
    "div",
    {
      className: "range-map",
      role: "img",
      ariaLabel: "Ranges and their replicas; the tables below hold the same data",
    },
    createLabel(loads.length === 0 ? "unknown" : METRIC_FORMATS[metric](maxLoad)),
    loadTrack,
    createLabel(hasStringIds() ? "Position" : "User ID"),
    axis,
    ...[...tracks].flatMap(([nodeId, track]) => [createLabel(nodeId), track]),
  );
}
