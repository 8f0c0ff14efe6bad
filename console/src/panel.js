import { createElement, describeError, getElement } from "./dom.js";
import { LatestTask } from "./latest-task.js";

/** A region that shows the result of the latest request, and is dimmed while that is outdated. */
export class Panel {
  #element;
  #task = new LatestTask();

  /** @param {string} id */
  constructor(id) {
    this.#element = getElement(id, HTMLElement);
  }

  /**
   * @param {number} delayMillis
   * @param {(signal: AbortSignal) => Promise<Node>} loadContent
   */
  load(delayMillis, loadContent) {
    this.markOutdated();
    this.#task.schedule(
      delayMillis,
      async (signal) => this.#show(await loadContent(signal)),
      (error) => this.#show(createElement("p", { className: "message error" }, describeError(error))),
    );
  }

  markOutdated() {
    this.#task.cancel();
    this.#element.ariaBusy = "true";
  }

  /** @param {Node} content */
  #show(content) {
    this.#element.ariaBusy = "false";
    this.#element.replaceChildren(content);
  }
}
