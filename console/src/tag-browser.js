// The searchable list of tags. It is one tab stop; the arrow keys move inside it.

import { createElement, createPlaceholder, getElement } from "./dom.js";
import { formatCompact, formatCount } from "./format.js";
import { Panel } from "./panel.js";
import { MAX_SCANNED_TAG_COUNT, TagSearch } from "./tag-search.js";

const PAGE_SIZE = 200;
const DELAY_MILLIS = 100;

export class TagBrowser {
  #search = getElement("tag-search", HTMLInputElement);
  #panel = new Panel("tag-list");
  #tagSearch = new TagSearch();
  #selectTag;

  /** @param {(tag: string) => void} selectTag */
  constructor(selectTag) {
    this.#selectTag = selectTag;
    this.#search.addEventListener("input", () => this.#loadMatches());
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
    this.#tagSearch.clearCache();
    this.#loadMatches();
  }

  suspend() {
    this.#panel.suspend();
  }

  #loadMatches() {
    const text = this.#search.value.trim();
    this.#panel.load(DELAY_MILLIS, async (signal) => {
      const { tags, hasMore, isScanPartial } = await this.#tagSearch.findTags(text, PAGE_SIZE, signal);
      const buttons = tags.map(({ tag, count }, index) =>
        createElement(
          "button",
          {
            value: tag,
            tabIndex: index === 0 ? 0 : -1,
            title: `${tag}: ${formatCount(count)} users`,
            onclick: () => this.#selectTag(tag),
          },
          createElement("bdi", {}, tag),
          createElement("span", { className: "muted" }, formatCompact(count)),
        ),
      );
      const list = createElement("div", {}, ...buttons);
      if (hasMore) {
        list.append(createPlaceholder("Type more of a name to find other tags."));
      } else if (isScanPartial) {
        list.append(
          createPlaceholder(`Tags after the first ${formatCount(MAX_SCANNED_TAG_COUNT)} are found only by prefix.`),
        );
      } else if (tags.length === 0) {
        list.append(
          createPlaceholder(text ? "No tag contains this text." : "No tags yet. Load some with orthant import."),
        );
      }
      return list;
    });
  }
}
