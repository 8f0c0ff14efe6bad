// The operator's view: nodes, ranges and moves, refreshed while it is visible.

import { getJson } from "./api.js";
import { createElement, createTable, describeError, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { hasStringIds } from "./id-type.js";
import { LatestTask } from "./latest-task.js";
import { createRangeMap, formatBounds, formatMetricSum, getReplicaState, METRIC_FORMATS } from "./range-map.js";

/** @typedef {import("./range-map.js").RangeStatus} RangeStatus */
/** @typedef {import("./range-map.js").Metric} Metric */
/** @typedef {{ node_id: string, http_url: string, state: string, zone?: string, version?: string }} NodeStatus */

/** Each refresh asks every node, so it is no more frequent than a move is long. */
const REFRESH_MILLIS = 2000;

export class ClusterView {
  #task = new LatestTask(() => this.#showOutdated("The node has not answered yet."));
  #metric = getElement("load-metric", HTMLSelectElement);
  #message = getElement("cluster-message", HTMLElement);

  constructor() {
    this.#metric.addEventListener("change", () => this.show());
  }

  show() {
    this.#scheduleRefresh(0);
  }

  hide() {
    this.#task.cancel();
  }

  /** @param {number} delayMillis */
  #scheduleRefresh(delayMillis) {
    const refresh = async (/** @type {AbortSignal} */ signal) => {
      const [{ ranges }, { nodes }] = await Promise.all([
        getJson("ranges", { ids_as_strings: "true" }, signal),
        getJson("nodes", {}, signal),
      ]);
      this.#render(ranges, nodes);
      this.#scheduleRefresh(REFRESH_MILLIS);
    };
    this.#task.schedule(delayMillis, refresh, (error) => {
      this.#showOutdated(describeError(error));
      this.#scheduleRefresh(REFRESH_MILLIS);
    });
  }

  /** @param {string} cause */
  #showOutdated(cause) {
    this.#message.textContent = `This view is out of date. ${cause}`;
    this.#message.classList.add("outdated");
  }

  /**
   * @param {RangeStatus[]} ranges
   * @param {NodeStatus[]} nodes
   */
  #render(ranges, nodes) {
    nodes.sort((left, right) => left.node_id.localeCompare(right.node_id, "en", { numeric: true }));
    const nodeIds = nodes.map((node) => node.node_id);
    const downNodeIds = nodes.filter(isDown).map((node) => node.node_id);
    this.#message.textContent = describeOutage(ranges);
    this.#message.classList.remove("outdated");
    updateChildren(getElement("cluster-totals", HTMLElement), createTotals(ranges, nodes));
    getElement("range-map", HTMLElement).replaceChildren(
      createRangeMap(ranges, nodeIds, downNodeIds, /** @type {Metric} */ (this.#metric.value)),
    );
    updateChildren(getElement("node-table", HTMLElement), [createNodeTable(ranges, nodes)]);
    updateChildren(getElement("range-table", HTMLElement), [createRangeTable(ranges, downNodeIds)]);
  }
}

/** @param {NodeStatus} node */
function isDown({ state }) {
  return state === "down" || state === "dead";
}

/** @param {RangeStatus[]} ranges */
function describeOutage(ranges) {
  const unavailableCount = ranges.filter((range) => range.leader === null).length;
  return unavailableCount === 0
    ? ""
    : `Outage: this node finds no leader for ${unavailableCount} of ${ranges.length} ranges. Requests that need them may fail.`;
}

/**
 * @param {RangeStatus[]} ranges
 * @param {NodeStatus[]} nodes
 */
function createTotals(ranges, nodes) {
  const runningCount = nodes.filter((node) => !isDown(node)).length;
  const healthyCount = ranges.filter((range) => range.in_sync_replicas.length === range.replicas.length).length;
  /** @type {[string, string, boolean?][]} */
  const totals = [
    ["Nodes up", `${runningCount} of ${nodes.length}`, runningCount < nodes.length],
    ["Ranges in sync", `${healthyCount} of ${ranges.length}`, healthyCount < ranges.length],
    ["Moves", formatCount(ranges.filter((range) => range.learners.length > 0).length)],
    ["Stored per copy", formatMetricSum("stored_bytes", ranges)],
    ["Updates", formatMetricSum("updates_per_second", ranges)],
    ["Query CPU", formatMetricSum("evaluation_cores", ranges)],
  ];
  return totals.map(([name, value, isDegraded]) =>
    createElement(
      "div",
      { className: isDegraded ? "card degraded" : "card" },
      createElement("dt", { className: "card-title" }, name),
      createElement("dd", {}, value),
    ),
  );
}

/**
 * @param {RangeStatus[]} ranges
 * @param {NodeStatus[]} nodes
 */
function createNodeTable(ranges, nodes) {
  const rows = nodes.map((node) => {
    const replicas = ranges.filter((range) => range.replicas.includes(node.node_id));
    return [
      node.node_id,
      createElement("span", { className: `node-state ${node.state}` }, node.state),
      node.zone ? `${node.http_url} (${node.zone})` : node.http_url,
      node.version ?? "",
      formatCount(replicas.length),
      formatCount(replicas.filter((range) => range.leader === node.node_id).length),
      formatMetricSum("stored_bytes", replicas),
    ];
  });
  return createTable("data-table", ["Node", "State", "URL", "Version", "Replicas", "Leaders", "Stored"], rows);
}

/**
 * @param {RangeStatus[]} ranges
 * @param {string[]} downNodeIds
 */
function createRangeTable(ranges, downNodeIds) {
  const rows = ranges.map((range) => {
    const replicas = [...range.replicas, ...range.learners].map((nodeId) => {
      const state = getReplicaState(range, nodeId, downNodeIds);
      const label = state === "follower" ? nodeId : `${nodeId} ${state === "unavailable" ? "without leader" : state}`;
      return createElement("span", { className: `replica-name ${state}` }, label);
    });
    return [
      range.range_id,
      formatBounds(range),
      createElement("td", {}, ...replicas),
      ...Object.keys(METRIC_FORMATS).map((metric) => formatMetricSum(/** @type {Metric} */ (metric), [range])),
    ];
  });
  const boundsHeader = hasStringIds() ? "Positions" : "User IDs";
  return createTable("data-table", ["Range", boundsHeader, "Replicas", "Stored", "Updates", "Query CPU"], rows);
}
