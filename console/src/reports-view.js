// Crosstabs and histograms of an audience.

import { sendRequest } from "./api.js";
import { listTagGroups } from "./breakdown.js";
import { loadCrosstab } from "./crosstab.js";
import { createElement, createPlaceholder, describeError, getElement, saveFile, showNotification } from "./dom.js";
import { loadHistogram } from "./histogram.js";
import { LatestTask } from "./latest-task.js";
import { LinkedForm } from "./linked-form.js";
import { describeDates } from "./missing-days.js";
import { Panel } from "./panel.js";

/** @typedef {{ path: string, request: Record<string, unknown> }} Query */
/** @typedef {{ query: Query, response: { today?: string, missing_days?: string[] }, content: Node[] }} Report */

export class ReportsView {
  #crosstab = new Panel("crosstab");
  #histogram = new Panel("histogram");
  #groupsTask = new LatestTask();
  #form = new LinkedForm("reports-view", () => this.#loadReports());

  show() {
    this.#form.readLink();
    this.#loadReports();
    const loadGroups = async (/** @type {AbortSignal} */ signal) => {
      const options = (await listTagGroups(signal)).map((prefix) => createElement("option", { value: `${prefix}*` }));
      getElement("dimension-groups", HTMLDataListElement).replaceChildren(...options);
    };
    // The suggestions are optional, and the reports show the same failure.
    this.#groupsTask.schedule(0, loadGroups, () => {});
  }

  hide() {
    this.#crosstab.suspend();
    this.#histogram.suspend();
    this.#groupsTask.cancel();
  }

  #loadReports() {
    const { expression, rows, columns, sum, value, bounds } = this.#form.getValues();
    const audience = expression || "ALL";
    this.#crosstab.load(0, async (signal) =>
      rows && columns
        ? createReport(await loadCrosstab(audience, [rows, columns], sum, signal))
        : createPlaceholder("Enter rows and columns: a prefix such as country:*, or expressions between semicolons."),
    );
    this.#histogram.load(0, async (signal) =>
      value
        ? createReport(await loadHistogram(audience, value, bounds, signal))
        : createPlaceholder("Enter a tag with values, such as age, or a sum, such as SUM(spend:*)."),
    );
  }
}

/** @param {Report} report */
function createReport({ query, response, content }) {
  // A panel keeps content that looks the same, so the query must be part of it.
  const value = JSON.stringify(query.request);
  const button = createElement("button", { value, onclick: () => downloadTable(query) }, "Download CSV");
  const className = response.missing_days === undefined ? "message" : "message warning";
  const dates = createElement("p", { className }, describeDates(response));
  return createElement("div", {}, ...content, createElement("div", { className: "report-footer" }, dates, button));
}

/** @param {Query} query */
async function downloadTable({ path, request }) {
  try {
    const response = await sendRequest(path, { ...request, format: "csv" });
    // Excel reads UTF-8 only after a byte order mark.
    saveFile(new Blob(["\uFEFF", await response.blob()], { type: "text/csv" }), `${path}.csv`);
  } catch (error) {
    showNotification(`Nothing was downloaded: ${describeError(error)}`);
  }
}
