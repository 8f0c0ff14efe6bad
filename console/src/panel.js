import { createElement, describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";

/** Content can change while the count does not, so every panel also reloads periodically. */
const MIN_REFRESH_MILLIS = 10_000;

/** Delays as multiples of a load's cost, which keep an open page from loading the cluster. */
const REFRESH_DELAY_FACTOR = 50;
const INVALIDATION_DELAY_FACTOR = 10;

/** Bounds both delays, since a slow network or an overloaded node looks like a costly load. */
const MAX_DELAY_MILLIS = 30_000;

/** The cost is the shortest duration among this many loads, so a pause of the node does not count as cost. */
const COST_SAMPLE_COUNT = 3;

const FIRST_RETRY_MILLIS = 1000;
const MAX_RETRY_MILLIS = 16_000;

/** A region that keeps the result of a request current, and is dimmed while that is outdated. */
export class Panel {
  #element;
  #task = new LatestTask(() => this.#showStall());
  #stallWarning;
  /** What has loaded the content on display. @type {unknown} */
  #contentLoader = null;
  /** @type {((signal: AbortSignal) => Promise<Node>) | null} */
  #loadContent = null;
  /** The earliest time at which `invalidate` may reload; null until the pending load succeeds. @type {number | null} */
  #earliestReloadMillis = null;
  #hasChangedDuringLoad = false;
  /** @type {number[]} */
  #recentDurationsMillis = Array(COST_SAMPLE_COUNT).fill(0);

  /**
   * @param {string} id
   * @param {{ warnsOfStall?: boolean }} [options] for a panel whose view has no such warning of its own
   */
  constructor(id, { warnsOfStall = false } = {}) {
    const text = "The node has not answered yet. The figures on this page may be out of date.";
    this.#stallWarning = warnsOfStall ? createElement("p", { className: "message warning" }, text) : null;
    this.#element = getElement(id, HTMLElement);
  }

  /**
   * @param {number} delayMillis
   * @param {(signal: AbortSignal) => Promise<Node>} loadContent
   */
  load(delayMillis, loadContent) {
    this.#loadContent = loadContent;
    this.#reload(delayMillis);
  }

  /** Dims the content, and reloads it as soon as its cost allows. */
  invalidate() {
    if (this.#earliestReloadMillis === null) {
      this.#hasChangedDuringLoad = true;
    } else {
      this.#reload(Math.max(0, this.#earliestReloadMillis - performance.now()));
    }
  }

  /** Dims the content, and sends no request until the next `load`. */
  suspend() {
    this.#loadContent = null;
    this.#task.cancel();
    this.#markOutdated();
  }

  clearContent() {
    this.#element.replaceChildren();
  }

  #showStall() {
    this.#markOutdated();
    if (this.#stallWarning !== null) {
      if (this.#contentLoader !== this.#loadContent) {
        this.clearContent();
      }
      this.#element.before(this.#stallWarning);
    }
  }

  #markOutdated() {
    this.#element.ariaBusy = "true";
  }

  /** @param {number} delayMillis */
  #reload(delayMillis) {
    this.#earliestReloadMillis = null;
    this.#markOutdated();
    this.#scheduleLoad(delayMillis);
  }

  /** @param {number} delayMillis */
  #scheduleLoad(delayMillis, retryMillis = FIRST_RETRY_MILLIS) {
    const loadContent = this.#loadContent;
    if (loadContent === null) {
      return;
    }
    const runLoad = async (/** @type {AbortSignal} */ signal) => {
      this.#earliestReloadMillis = null;
      this.#hasChangedDuringLoad = false;
      const startMillis = performance.now();
      const content = await loadContent(signal);
      signal.throwIfAborted();
      this.#showContent(content);
      this.#recentDurationsMillis = [...this.#recentDurationsMillis.slice(1), performance.now() - startMillis];
      const computeDelay = (/** @type {number} */ factor) =>
        Math.min(MAX_DELAY_MILLIS, factor * Math.min(...this.#recentDurationsMillis));
      this.#earliestReloadMillis = performance.now() + computeDelay(INVALIDATION_DELAY_FACTOR);
      this.#scheduleLoad(Math.max(MIN_REFRESH_MILLIS, computeDelay(REFRESH_DELAY_FACTOR)));
      if (this.#hasChangedDuringLoad) {
        this.invalidate();
      }
    };
    this.#task.schedule(delayMillis, runLoad, (error) => {
      this.#showContent(createElement("p", { className: "message error" }, describeError(error)));
      this.#scheduleLoad(retryMillis, Math.min(MAX_RETRY_MILLIS, 2 * retryMillis));
    });
  }

  /**
   * Keeps the keyboard focus, and leaves unchanged content alone so that a selection survives a refresh.
   * @param {Node} content
   */
  #showContent(content) {
    this.#element.ariaBusy = "false";
    this.#stallWarning?.remove();
    this.#contentLoader = this.#loadContent;
    if (!content.isEqualNode(this.#element.firstChild)) {
      const listButtons = () => [...this.#element.querySelectorAll("button")];
      const oldButtons = listButtons();
      const focusedIndex = oldButtons.findIndex((button) => button.isSameNode(document.activeElement));
      const scrollLeft = this.#element.querySelector(".table-frame")?.scrollLeft;
      this.#element.replaceChildren(content);
      this.#element.querySelector(".table-frame")?.scrollTo({ left: scrollLeft });
      if (focusedIndex >= 0) {
        const buttons = listButtons();
        const successor = buttons.find(({ value }) => value === oldButtons[focusedIndex].value);
        (successor ?? buttons[focusedIndex] ?? buttons.at(-1))?.focus({ preventScroll: true });
      }
    }
  }
}
