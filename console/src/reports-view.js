// Crosstabs and histograms of an audience.

import { postForCsv } from "./api.js";
import { listTagGroups } from "./breakdown.js";
import { loadCrosstab } from "./crosstab.js";
import { createElement, createPlaceholder, describeError, getElement, saveFile, showNotification } from "./dom.js";
import { loadHistogram } from "./histogram.js";
import { LatestTask } from "./latest-task.js";
import { LinkedForm } from "./linked-form.js";
import { createDateNote } from "./missing-days.js";
import { Panel } from "./panel.js";

/** @typedef {{ path: string, request: Record<string, unknown> }} Query */
/** @typedef {{ query: Query, response: { today?: string, missing_days?: string[] }, content: Node[] }} Report */
/** @typedef {Record<string, string>} Values */
/** @typedef {{ name: string, hint: string, isComplete: (values: Values) => boolean, loadReport: (values: Values, signal?: AbortSignal) => Promise<Report> }} ReportKind */

/** @type {ReportKind[]} */
const REPORT_KINDS = [
  {
    name: "crosstab",
    hint: "Enter rows and columns: a prefix such as country:*, or expressions between semicolons.",
    isComplete: ({ rows, columns }) => rows !== "" && columns !== "",
    loadReport: ({ expression, rows, columns, sum }, signal) =>
      loadCrosstab(expression || "ALL", [rows, columns], sum, signal),
  },
  {
    name: "histogram",
    hint: "Enter a tag with values, such as age, or a sum, such as SUM(spend:*).",
    isComplete: ({ value }) => value !== "",
    loadReport: ({ expression, value, bounds }, signal) => loadHistogram(expression || "ALL", value, bounds, signal),
  },
];

export class ReportsView {
  #sections = REPORT_KINDS.map((kind) => this.#createSection(kind));
  #groupsTask = new LatestTask();
  #form = new LinkedForm(
    "reports-view",
    () => this.#suspendReports(),
    () => this.#loadReports(),
  );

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
    this.#suspendReports();
    this.#groupsTask.cancel();
  }

  #suspendReports() {
    for (const { panel } of this.#sections) {
      panel.suspend();
    }
    this.#updateButtons();
  }

  #updateButtons() {
    for (const { button, kind } of this.#sections) {
      button.hidden = !kind.isComplete(this.#form.getValues());
    }
  }

  #loadReports() {
    const values = this.#form.getValues();
    for (const { panel, kind } of this.#sections) {
      panel.load(0, async (signal) =>
        kind.isComplete(values) ? createReport(await kind.loadReport(values, signal)) : createPlaceholder(kind.hint),
      );
    }
    this.#updateButtons();
  }

  /** @param {ReportKind} kind */
  #createSection(kind) {
    const button = getElement(`${kind.name}-download`, HTMLButtonElement);
    // Leaving a field would reload the reports, and could move the button away before the click ends.
    button.addEventListener("mousedown", (event) => event.preventDefault());
    button.addEventListener("click", () => {
      this.#form.applyValues();
      downloadTable(kind, this.#form.getValues());
    });
    return { kind, button, panel: new Panel(kind.name, { warnsOfStall: true }) };
  }
}

/** @param {Report} report */
function createReport({ response, content }) {
  return createElement("div", {}, ...content, createDateNote(response));
}

/**
 * @param {ReportKind} kind
 * @param {Values} values
 */
async function downloadTable(kind, values) {
  try {
    const { path, request } = (await kind.loadReport(values)).query;
    // Excel reads UTF-8 only after a byte order mark.
    saveFile(new Blob(["\uFEFF", await postForCsv(path, request)], { type: "text/csv" }), `${path}.csv`);
  } catch (error) {
    showNotification(`Nothing was downloaded: ${describeError(error)}`);
  }
}
