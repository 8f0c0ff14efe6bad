// The analyst's view: an expression, its live count, and the charts that follow from it.

import { connectExportButton, connectLinkButton, connectSaveButton } from "./actions.js";
import { ApiError, postJson } from "./api.js";
import { listTagGroups, loadBreakdown } from "./breakdown.js";
import { createElement, describeError, getElement, setVariables } from "./dom.js";
import { Editor } from "./editor.js";
import { computeShare, formatCount, formatShare } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { readLinkState, updateLinkState } from "./link-state.js";
import { loadOverlap, MAX_COMPARISON_COUNT } from "./overlap.js";
import { Panel } from "./panel.js";
import { splitTokens } from "./syntax.js";
import { TagBrowser } from "./tag-browser.js";

/** About the gap between two keystrokes. */
const COUNT_DELAY_MILLIS = 120;

/** A breakdown over all tags costs as much as thousands of counts, so it waits until typing has stopped. */
const CHART_DELAY_MILLIS = 300;

/** Keeps the count current while updates stream in. */
const REFRESH_MILLIS = 3000;

const HINT = "Combine tags with AND, OR, NOT, XOR, ANY(prefix*) and AT_LEAST(k, …). Ctrl+Space lists tags.";

export class AudienceView {
  #editor = new Editor((isFinal) => this.#handleEdit(isFinal ? 0 : COUNT_DELAY_MILLIS));
  #tags = new TagBrowser((tag) => this.#editor.insertTag(tag));
  #breakdown = new Panel("breakdown");
  #overlap = new Panel("overlap");
  #countTask = new LatestTask();
  #count = getElement("count", HTMLOutputElement);
  #prefix = getElement("breakdown-prefix", HTMLInputElement);
  /** @type {string[]} */
  #roles = [];
  /** The expression of the count on display. @type {string | null} */
  #countedExpression = null;

  constructor() {
    connectSaveButton(
      () => this.#getExpression(),
      () => this.#refreshTags(),
    );
    connectExportButton(() => this.#getExpression());
    connectLinkButton();
    this.#prefix.addEventListener("input", () => this.#setPrefix(this.#prefix.value, CHART_DELAY_MILLIS));
    getElement("comparison-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      const input = getElement("comparison", HTMLInputElement);
      const comparisons = new Set([...readLinkState().comparisons, input.value.trim()].filter(Boolean));
      input.value = "";
      this.#setComparisons([...comparisons].slice(-MAX_COMPARISON_COUNT));
    });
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
  }

  #getExpression() {
    return this.#editor.text.trim() === "" ? "ALL" : this.#editor.text;
  }

  /** @param {number} delayMillis */
  #handleEdit(delayMillis) {
    updateLinkState({ expression: this.#editor.text });
    this.#setCountedExpression(null);
    this.#count.ariaBusy = "true";
    this.#breakdown.markOutdated();
    this.#overlap.markOutdated();
    this.#scheduleCount(delayMillis);
  }

  /** @param {number} delayMillis */
  #scheduleCount(delayMillis) {
    const expression = this.#getExpression();
    const updateCount = async (/** @type {AbortSignal} */ signal) => {
      if (document.hidden && this.#countedExpression !== null) {
        this.#scheduleCount(REFRESH_MILLIS);
        return;
      }
      const start = performance.now();
      const [{ count }, { count: total }] = await Promise.all([
        postJson("count", { expression }, signal),
        postJson("count", { expression: "ALL" }, signal),
      ]);
      const share = Math.min(1, computeShare(count, total));
      const duration = `${formatCount(performance.now() - start)} ms`;
      this.#showCount(formatCount(count), share, `${formatShare(share)} of ${formatCount(total)} users · ${duration}`);
      this.#showMessage(HINT, null, false);
      if (this.#countedExpression === null) {
        this.#setCountedExpression(expression);
        this.#loadBreakdown(delayMillis && CHART_DELAY_MILLIS);
        this.#loadOverlap(delayMillis && CHART_DELAY_MILLIS);
      }
      this.#scheduleCount(REFRESH_MILLIS);
    };
    this.#countTask.schedule(delayMillis, updateCount, (error) => this.#showFailure(expression, error));
  }

  /**
   * @param {string} expression
   * @param {unknown} error
   */
  #showFailure(expression, error) {
    this.#setCountedExpression(null);
    this.#showCount("–", 0, "");
    // The console offers no such option, so the hint about it is left out.
    this.#showMessage(
      describeError(error).replace(/; allow_unknown_tags .*$/, ""),
      findErrorIndex(expression, error),
      true,
    );
    this.#breakdown.markOutdated();
    this.#overlap.markOutdated();
    if (!(error instanceof ApiError && ["invalid_expression", "unauthenticated"].includes(error.code ?? ""))) {
      this.#scheduleCount(REFRESH_MILLIS);
    }
  }

  /**
   * @param {string} text
   * @param {number} share
   * @param {string} detail
   */
  #showCount(text, share, detail) {
    setText(this.#count, text);
    this.#count.ariaBusy = "false";
    setVariables(getElement("count-share", HTMLElement), { share });
    getElement("count-detail", HTMLElement).textContent = detail;
  }

  /**
   * @param {string} text
   * @param {number | null} errorIndex
   * @param {boolean} isError
   */
  #showMessage(text, errorIndex, isError) {
    const message = getElement("expression-message", HTMLElement);
    setText(message, text);
    message.classList.toggle("error", isError);
    this.#editor.markError(errorIndex);
  }

  /** @param {string | null} expression */
  #setCountedExpression(expression) {
    this.#countedExpression = expression;
    for (const [id, role] of [
      ["save", "write"],
      ["export", "export"],
    ]) {
      const button = getElement(id, HTMLButtonElement);
      const isAllowed = this.#roles.includes(role) || this.#roles.includes("admin");
      button.disabled = expression === null || !isAllowed;
      button.title = isAllowed ? "" : `Needs the ${role} role`;
    }
  }

  #refreshTags() {
    this.#tags.refresh();
    // The tag list reports a failure of the same call.
    listTagGroups()
      .catch(() => [])
      .then((groups) => {
        const chips = ["", ...groups].map((prefix) =>
          createElement("button", { value: prefix, onclick: () => this.#setPrefix(prefix, 0) }, prefix || "All tags"),
        );
        getElement("breakdown-groups", HTMLElement).replaceChildren(...(groups.length > 0 ? chips : []));
        this.#markSelectedGroup();
      });
  }

  #markSelectedGroup() {
    for (const chip of getElement("breakdown-groups", HTMLElement).querySelectorAll("button")) {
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
    this.#markSelectedGroup();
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
 * Leaves unchanged text alone, so that a screen reader does not repeat it and a selection survives a refresh.
 * @param {HTMLElement} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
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
  return splitTokens(expression).find(({ name }) => name === unknownName)?.start ?? null;
}
