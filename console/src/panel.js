import { createElement, describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";

/** Content can change while the count does not, so every panel also reloads periodically. */
const MIN_REFRESH_MILLIS = 10_000;

/** Delays as multiples of the last load's duration, which keep an open page from loading the cluster. */
const REFRESH_DELAY_FACTOR = 50;
const INVALIDATION_DELAY_FACTOR = 10;

const FIRST_RETRY_MILLIS = 1000;
const MAX_RETRY_MILLIS = 16_000;

/** A region that keeps the result of a request current, and is dimmed while that is outdated. */
export class Panel {
  #element;
  #task = new LatestTask(() => this.#markOutdated());
  /** @type {((signal: AbortSignal) => Promise<Node>) | null} */
  #loadContent = null;
  /** The earliest time at which `invalidate` may reload; null until the pending load succeeds. @type {number | null} */
  #earliestReloadMillis = null;
  #hasChangedDuringLoad = false;

  /** @param {string} id */
  constructor(id) {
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
      const durationMillis = performance.now() - startMillis;
      this.#earliestReloadMillis = performance.now() + INVALIDATION_DELAY_FACTOR * durationMillis;
      this.#scheduleLoad(Math.max(MIN_REFRESH_MILLIS, REFRESH_DELAY_FACTOR * durationMillis));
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
    if (!content.isEqualNode(this.#element.firstChild)) {
      const listButtons = () => [...this.#element.querySelectorAll("button")];
      const focusedValue = listButtons().find((button) => button === document.activeElement)?.value;
      this.#element.replaceChildren(content);
      listButtons()
        .find(({ value }) => value === focusedValue)
        ?.focus({ preventScroll: true });
    }
  }
}
