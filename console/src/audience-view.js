// The analyst's view: an expression, its live count, and the charts that follow from it.

import { connectExportButton, connectLinkButton, connectSaveButton } from "./actions.js";
import { ApiError, isExpressionError, postJson } from "./api.js";
import { listTagGroups, loadBreakdown } from "./breakdown.js";
import { createElement, describeError, getElement, setVariables } from "./dom.js";
import { Editor } from "./editor.js";
import { computeShare, formatCount, formatShareOf } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { readLinkState, updateLinkState } from "./link-state.js";
import { describeDates } from "./missing-days.js";
import { loadOverlap } from "./overlap.js";
import { Panel } from "./panel.js";
import { hasRole } from "./session.js";
import { splitTokens } from "./syntax.js";
import { TagBrowser } from "./tag-browser.js";

/** About the gap between two keystrokes. */
const COUNT_DELAY_MILLIS = 120;

/** A breakdown over all tags costs as much as thousands of counts, so it waits until typing has stopped. */
const CHART_DELAY_MILLIS = 300;

/** Keeps the count current while updates stream in. */
const REFRESH_MILLIS = 3000;

const HINT =
  "Combine tags with AND, OR, NOT, XOR, ANY(prefix*), ANY(first TO last), AT_LEAST(k, …), SUM(…) > 0 and SAMPLE(0, 10, salt). @NAME is a definition, and {today-7} a date. Ctrl+Space lists tags.";

export class AudienceView {
  #editor = new Editor((isFinal) => this.#handleEdit(isFinal ? 0 : COUNT_DELAY_MILLIS));
  #tags = new TagBrowser((tag) => this.#editor.insertTag(tag));
  #breakdown = new Panel("breakdown");
  #overlap = new Panel("overlap");
  #groups = new Panel("breakdown-groups");
  #countTask = new LatestTask(() => this.#showStall());
  #count = getElement("count", HTMLOutputElement);
  #prefix = getElement("breakdown-prefix", HTMLInputElement);
  /** @type {string[]} */
  #roles = [];
  /** The editor's expression once it is counted, and null after each edit. @type {string | null} */
  #countedExpression = null;
  /** The expression of the last successful count, which stays on display during an edit. @type {string | null} */
  #lastCountedExpression = null;
  /** The audience's count and the total of the last refresh. A change shows that the charts are outdated. */
  #lastCounts = { count: 0, total: 0 };
  #isInOutage = false;

  /** @param {import("./definition-dialogs.js").DefinitionDialogs} definitionDialogs */
  constructor(definitionDialogs) {
    getElement("define", HTMLButtonElement).addEventListener("click", () =>
      definitionDialogs.openEditor({ name: "", description: "", expression: this.#getExpression() }),
    );
    connectSaveButton(
      () => this.#getExpression(),
      () => this.#handleSave(),
    );
    connectExportButton(() => this.#getExpression());
    connectLinkButton();
    this.#prefix.addEventListener("input", () => this.#setPrefix(this.#prefix.value, CHART_DELAY_MILLIS));
    getElement("comparison-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      const input = getElement("comparison", HTMLInputElement);
      const comparisons = new Set([...readLinkState().comparisons, input.value.trim()].filter(Boolean));
      input.value = "";
      this.#setComparisons([...comparisons]);
    });
    getElement("audience-view", HTMLElement).addEventListener("click", ignoreRepeatedClick, { capture: true });
  }

  /** @param {string[]} roles */
  show(roles) {
    const state = readLinkState();
    this.#roles = roles;
    this.#editor.text = state.expression;
    this.#editor.focus();
    this.#handleEdit(0);
    this.#setPrefix(state.prefix, 0);
    this.#setComparisons(state.comparisons);
    this.#refreshTags();
  }

  hide() {
    this.#countTask.cancel();
    for (const panel of [this.#breakdown, this.#overlap, this.#groups, this.#tags]) {
      panel.suspend();
    }
  }

  #handleSave() {
    this.#setCountOutdated(true);
    this.#scheduleCount(0);
    this.#loadCharts(0);
    this.#refreshTags();
  }

  #getExpression() {
    return this.#editor.text.trim() === "" ? "ALL" : this.#editor.text;
  }

  /** @param {number} delayMillis */
  #handleEdit(delayMillis) {
    updateLinkState({ expression: this.#editor.text });
    this.#setCountedExpression(null);
    this.#setCountOutdated(true);
    this.#breakdown.suspend();
    this.#overlap.suspend();
    this.#scheduleCount(delayMillis);
  }

  /** @param {number} delayMillis */
  #scheduleCount(delayMillis) {
    const expression = this.#getExpression();
    const updateCount = async (/** @type {AbortSignal} */ signal) => {
      const start = performance.now();
      const [response, { count: total }] = await Promise.all([
        postJson("count", { expression }, signal),
        postJson("count", { expression: "ALL" }, signal),
      ]);
      const { count } = response;
      const share = Math.min(1, computeShare(count, total));
      const duration = `${formatCount(performance.now() - start)} ms`;
      this.#showCount(
        formatCount(count),
        share,
        `${count === null ? "Withheld, out" : formatShareOf(count, total)} of ${formatCount(total)} users · ${duration}`,
      );
      this.#showMessage(HINT, null, "");
      showDates(response);
      if (this.#countedExpression === null) {
        this.#setCountedExpression(expression);
        this.#loadCharts(delayMillis && CHART_DELAY_MILLIS);
      } else if (count !== this.#lastCounts.count || total !== this.#lastCounts.total) {
        this.#invalidateCharts();
      }
      this.#lastCounts = { count, total };
      this.#lastCountedExpression = expression;
      if (this.#isInOutage) {
        this.#isInOutage = false;
        this.#refreshTags();
      }
      this.#scheduleCount(REFRESH_MILLIS);
    };
    this.#countTask.schedule(delayMillis, updateCount, (error) => this.#showFailure(expression, error));
  }

  /** @param {boolean} isOutdated */
  #setCountOutdated(isOutdated) {
    for (const id of ["count", "count-share", "count-detail"]) {
      getElement(id, HTMLElement).ariaBusy = String(isOutdated);
    }
  }

  #showStall() {
    if (this.#lastCountedExpression === this.#getExpression()) {
      setText(getElement("count-title", HTMLElement), "Last known count");
    } else {
      this.#showCount("–", 0, "");
      this.#breakdown.clearContent();
      this.#overlap.clearContent();
    }
    this.#setCountOutdated(true);
    this.#showMessage("The node has not answered yet. The figures on this page may be out of date.", null, "warning");
    this.#invalidateCharts();
  }

  /**
   * @param {string} expression
   * @param {unknown} error
   */
  #showFailure(expression, error) {
    this.#setCountedExpression(null);
    this.#showCount("–", 0, "");
    if (error instanceof ApiError && error.isRefusal) {
      this.#showMessage(describeError(error), findErrorIndex(expression, error), "error");
    } else {
      this.#showMessage(`${describeOutage(error)} The page keeps trying.`, null, "warning");
    }
    this.#breakdown.suspend();
    this.#overlap.suspend();
    if (!isExpressionError(error) && !this.#isInOutage) {
      this.#isInOutage = true;
      this.#refreshTags();
    }
    // Somebody may create or repair a definition.
    if (!(error instanceof ApiError && error.code === "invalid_expression") || expression.includes("@")) {
      this.#scheduleCount(REFRESH_MILLIS);
    }
  }

  /**
   * @param {string} text
   * @param {number} share
   * @param {string} detail
   */
  #showCount(text, share, detail) {
    setText(getElement("count-title", HTMLElement), "Exact count");
    setText(this.#count, text);
    if (detail === "") {
      showDates({});
    }
    this.#setCountOutdated(false);
    setVariables(getElement("count-share", HTMLElement), { share });
    getElement("count-detail", HTMLElement).textContent = detail;
  }

  /**
   * @param {string} text
   * @param {number | null} errorIndex
   * @param {"" | "warning" | "error"} severity
   */
  #showMessage(text, errorIndex, severity) {
    const message = getElement("expression-message", HTMLElement);
    setText(message, text);
    message.className = `message ${severity}`;
    this.#editor.markError(errorIndex);
  }

  /** @param {string | null} expression */
  #setCountedExpression(expression) {
    this.#countedExpression = expression;
    for (const [id, role] of [
      ["save", "write"],
      ["define", "write"],
      ["export", "export"],
    ]) {
      const button = getElement(id, HTMLButtonElement);
      const isAllowed = hasRole(this.#roles, role);
      button.disabled = expression === null || !isAllowed;
      button.title = isAllowed ? "" : `Needs the ${role} role`;
    }
  }

  #refreshTags() {
    this.#tags.refresh();
    this.#groups.load(0, async (signal) => {
      const groups = await listTagGroups(signal);
      const chips = ["", ...groups].map((prefix) =>
        createElement("button", { value: prefix, onclick: () => this.#setPrefix(prefix, 0) }, prefix || "All tags"),
      );
      const list = createElement("div", { className: "chips" }, ...(groups.length > 0 ? chips : []));
      this.#markSelectedGroup(list);
      return list;
    });
  }

  /** @param {HTMLElement} list */
  #markSelectedGroup(list) {
    for (const chip of list.querySelectorAll("button")) {
      chip.ariaPressed = String(chip.value === this.#prefix.value);
    }
  }

  /**
   * @param {string} prefix
   * @param {number} delayMillis
   */
  #setPrefix(prefix, delayMillis) {
    this.#prefix.value = prefix;
    updateLinkState({ prefix });
    this.#markSelectedGroup(getElement("breakdown-groups", HTMLElement));
    this.#loadBreakdown(delayMillis);
  }

  /** @param {string[]} comparisons */
  #setComparisons(comparisons) {
    updateLinkState({ comparisons });
    const chips = comparisons.map((expression) => {
      const onclick = () => {
        this.#setComparisons(comparisons.filter((other) => other !== expression));
        getElement("comparison", HTMLInputElement).focus();
      };
      return createElement("button", { ariaLabel: `Remove ${expression}`, onclick }, `${expression} ×`);
    });
    getElement("comparisons", HTMLElement).replaceChildren(...chips);
    this.#loadOverlap(0);
  }

  #invalidateCharts() {
    this.#breakdown.invalidate();
    this.#overlap.invalidate();
  }

  /** @param {number} delayMillis */
  #loadCharts(delayMillis) {
    this.#loadBreakdown(delayMillis);
    this.#loadOverlap(delayMillis);
  }

  /** @param {number} delayMillis */
  #loadBreakdown(delayMillis) {
    const expression = this.#countedExpression;
    if (expression !== null) {
      this.#breakdown.load(delayMillis, (signal) =>
        loadBreakdown(expression, this.#prefix.value, (tag) => this.#editor.intersectWithTag(tag), signal),
      );
    }
  }

  /** @param {number} delayMillis */
  #loadOverlap(delayMillis) {
    const expression = this.#countedExpression;
    if (expression !== null) {
      this.#overlap.load(delayMillis, (signal) => loadOverlap(expression, readLinkState().comparisons, signal));
    }
  }
}

/**
 * The first click of a double click can put another button under the pointer.
 * @param {MouseEvent} event
 */
function ignoreRepeatedClick(event) {
  if (event.detail > 1) {
    event.stopPropagation();
  }
}

/**
 * Leaves unchanged text alone, so that a screen reader does not repeat it and a selection survives a refresh.
 * @param {HTMLElement} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** @param {{ today?: string, missing_days?: string[] }} response */
function showDates(response) {
  const message = getElement("date-message", HTMLElement);
  setText(message, describeDates(response));
  message.classList.toggle("warning", response.missing_days !== undefined);
}

/** @param {unknown} error */
function describeOutage(error) {
  return error instanceof ApiError && error.code === "range_unavailable"
    ? "A part of the data is unavailable, so there is no exact count. The Cluster view has the details."
    : describeError(error).replace(/\.?$/, ".");
}

/**
 * Returns the UTF-16 index in `expression` that `error` points at.
 * @param {string} expression
 * @param {unknown} error
 */
function findErrorIndex(expression, error) {
  if (!(error instanceof ApiError)) {
    return null;
  }
  if (error.position !== undefined) {
    return [...expression].slice(0, error.position - 1).join("").length;
  }
  const unknownName = error.code === "unknown_tag" ? /"(.*?)"/.exec(error.message)?.[1] : undefined;
  const unknownKind = error.message.startsWith("no tag matches the pattern") ? "pattern" : "tag";
  return splitTokens(expression).find(({ kind, name }) => kind === unknownKind && name === unknownName)?.start ?? null;
}
