// The searchable list of tags. It is one tab stop; the arrow keys move inside it.

import { listTags } from "./api.js";
import { createElement, createPlaceholder, getElement } from "./dom.js";
import { formatCompact, formatCount } from "./format.js";
import { Panel } from "./panel.js";

const PAGE_SIZE = 200;
const DELAY_MILLIS = 100;

export class TagBrowser {
  #search = getElement("tag-search", HTMLInputElement);
  #panel = new Panel("tag-list");
  #selectTag;

  /** @param {(tag: string) => void} selectTag */
  constructor(selectTag) {
    this.#selectTag = selectTag;
    this.#search.addEventListener("input", () => this.refresh());
    const list = getElement("tag-list", HTMLElement);
    this.#search.parentElement?.addEventListener("keydown", (event) => {
      if (event.key === "ArrowDown" || event.key === "ArrowUp") {
        event.preventDefault();
        /** @type {(EventTarget | null)[]} */
        const stops = [this.#search, ...list.querySelectorAll("button")];
        const next = stops[stops.indexOf(event.target) + (event.key === "ArrowDown" ? 1 : -1)];
        if (next instanceof HTMLElement) {
          next.focus();
        }
      }
    });
  }

  refresh() {
    const prefix = this.#search.value;
    this.#panel.load(DELAY_MILLIS, async (signal) => {
      const page = await listTags({ prefix }, PAGE_SIZE, signal);
      if (page.tags.length === 0) {
        return createPlaceholder(prefix ? "No tag has this prefix." : "No tags yet. Load some with orthant import.");
      }
      const buttons = page.tags.map(({ tag, count }, index) =>
        createElement(
          "button",
          {
            tabIndex: index === 0 ? 0 : -1,
            title: `${tag}: ${formatCount(count)} users`,
            onclick: () => this.#selectTag(tag),
          },
          createElement("bdi", {}, tag),
          createElement("span", { className: "muted" }, formatCompact(count)),
        ),
      );
      const footer = page.next_tag === null ? [] : [createPlaceholder("Type a prefix to find more tags.")];
      return createElement("div", {}, ...buttons, ...footer);
    });
  }
}
