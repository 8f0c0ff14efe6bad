// The operator's view: nodes, ranges and moves, refreshed while it is visible.

import { getJson } from "./api.js";
import { createElement, createTable, describeError, getElement } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { createRangeMap, formatBounds, getReplicaState, METRIC_FORMATS } from "./range-map.js";

/** @typedef {import("./range-map.js").RangeStatus} RangeStatus */
/** @typedef {import("./range-map.js").Metric} Metric */
/** @typedef {{ node_id: string, http_url: string, state: string, zone?: string }} NodeStatus */

/** Each refresh asks every node, so it is no more frequent than a move is long. */
const REFRESH_MILLIS = 2000;

export class ClusterView {
  #task = new LatestTask();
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
      if (!document.hidden) {
        const [{ ranges }, { nodes }] = await Promise.all([
          getJson("ranges", { ids_as_strings: "true" }, signal),
          getJson("nodes", {}, signal),
        ]);
        this.#render(ranges, nodes);
      }
      this.#scheduleRefresh(REFRESH_MILLIS);
    };
    this.#task.schedule(delayMillis, refresh, (error) => {
      this.#message.textContent = `This view is out of date. ${describeError(error)}`;
      this.#scheduleRefresh(REFRESH_MILLIS);
    });
  }

  /**
   * @param {RangeStatus[]} ranges
   * @param {NodeStatus[]} nodes
   */
  #render(ranges, nodes) {
    nodes.sort((left, right) => left.node_id.localeCompare(right.node_id, "en", { numeric: true }));
    const nodeIds = nodes.map((node) => node.node_id);
    this.#message.textContent = "";
    getElement("cluster-totals", HTMLElement).replaceChildren(...createTotals(ranges, nodes));
    getElement("range-map", HTMLElement).replaceChildren(
      createRangeMap(ranges, nodeIds, /** @type {Metric} */ (this.#metric.value)),
    );
    getElement("node-table", HTMLElement).replaceChildren(createNodeTable(ranges, nodes));
    getElement("range-table", HTMLElement).replaceChildren(createRangeTable(ranges));
  }
}

/**
 * @param {RangeStatus[]} ranges
 * @param {Metric} metric
 */
function sumMetric(ranges, metric) {
  return ranges.reduce((sum, range) => sum + range[metric], 0);
}

/**
 * @param {RangeStatus[]} ranges
 * @param {NodeStatus[]} nodes
 */
function createTotals(ranges, nodes) {
  const runningCount = nodes.filter(({ state }) => state !== "down" && state !== "dead").length;
  const healthyCount = ranges.filter((range) => range.in_sync_replicas.length === range.replicas.length).length;
  /** @type {[string, string, boolean?][]} */
  const totals = [
    ["Nodes up", `${runningCount} of ${nodes.length}`, runningCount < nodes.length],
    ["Ranges in sync", `${healthyCount} of ${ranges.length}`, healthyCount < ranges.length],
    ["Moves", formatCount(ranges.filter((range) => range.learners.length > 0).length)],
    ["Stored per copy", formatBytes(sumMetric(ranges, "stored_bytes"))],
    ["Updates", METRIC_FORMATS.updates_per_second(sumMetric(ranges, "updates_per_second"))],
    ["Query CPU", METRIC_FORMATS.evaluation_cores(sumMetric(ranges, "evaluation_cores"))],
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
      formatCount(replicas.length),
      formatCount(replicas.filter((range) => range.leader === node.node_id).length),
      formatBytes(sumMetric(replicas, "stored_bytes")),
    ];
  });
  return createTable("data-table", ["Node", "State", "URL", "Replicas", "Leaders", "Stored"], rows);
}

/** @param {RangeStatus[]} ranges */
function createRangeTable(ranges) {
  const rows = ranges.map((range) => {
    const replicas = [...range.replicas, ...range.learners].map((nodeId) => {
      const state = getReplicaState(range, nodeId);
      const label = state === "follower" ? nodeId : `${nodeId} ${state}`;
      return createElement("span", { className: `replica-name ${state}` }, label);
    });
    return [
      range.range_id,
      formatBounds(range),
      createElement("td", {}, ...replicas),
      ...Object.entries(METRIC_FORMATS).map(([metric, format]) => format(range[/** @type {Metric} */ (metric)])),
    ];
  });
  return createTable("data-table", ["Range", "User IDs", "Replicas", "Stored", "Updates", "Query CPU"], rows);
}
