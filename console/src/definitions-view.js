// The library of definitions.

import { listDefinitions } from "./api.js";
import { createElement, createPlaceholder, createTable, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { formatFragment } from "./link-state.js";
import { Panel } from "./panel.js";
import { hasRole } from "./session.js";
import { quoteTag } from "./syntax.js";

/** @typedef {import("./api.js").Definition} Definition */

const MAX_ROW_COUNT = 200;
const SEARCH_DELAY_MILLIS = 200;

export class DefinitionsView {
  #panel = new Panel("definition-list");
  #search = getElement("definition-search", HTMLInputElement);
  #createButton = getElement("definition-create", HTMLButtonElement);
  #dialogs;
  #mayWrite = false;

  /** @param {import("./definition-dialogs.js").DefinitionDialogs} dialogs */
  constructor(dialogs) {
    this.#dialogs = dialogs;
    this.#search.addEventListener("input", () => this.#loadList(SEARCH_DELAY_MILLIS));
    this.#createButton.addEventListener("click", () =>
      dialogs.openEditor({ name: "", description: "", expression: "" }),
    );
    dialogs.addEventListener("change", () => this.#panel.invalidate());
  }

  /** @param {string[]} roles */
  show(roles) {
    this.#mayWrite = hasRole(roles, "write");
    this.#createButton.disabled = !this.#mayWrite;
    this.#loadList(0);
  }

  hide() {
    this.#panel.suspend();
  }

  /** @param {number} delayMillis */
  #loadList(delayMillis) {
    const text = this.#search.value.trim().replace(/^@/, "").normalize("NFC").toLowerCase();
    this.#panel.load(delayMillis, async (signal) => {
      const matches = (await listDefinitions("", signal)).filter(({ name, description, expression, owner }) =>
        [name, quoteTag(name), description, expression, owner].some((field) => field.toLowerCase().includes(text)),
      );
      if (matches.length === 0) {
        return createPlaceholder(
          text ? "No definition contains this text." : "No definitions yet. Name an audience, and use it as @NAME.",
        );
      }
      const rows = matches.slice(0, MAX_ROW_COUNT).map((definition) => this.#createRow(definition));
      const table = createTable("definition-table", ["Name", "Description", "Expression", "Changed", ""], rows);
      if (matches.length > rows.length) {
        table
          .createCaption()
          .append(`The first ${rows.length} of ${formatCount(matches.length)}. Search to find the others.`);
      }
      return table;
    });
  }

  /** @param {Definition} definition */
  #createRow(definition) {
    const reference = `@${quoteTag(definition.name)}`;
    const href = formatFragment({ view: "", expression: reference, prefix: "", comparisons: [], report: {} });
    const createButton = (/** @type {string} */ label, /** @type {() => void} */ onclick) => {
      const value = `${label} ${reference}`;
      return createElement("button", { value, ariaLabel: value, disabled: !this.#mayWrite, onclick }, label);
    };
    const time = new Date(definition.updated_at).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
    return [
      createElement("a", { href, title: "Count this audience" }, createElement("bdi", {}, reference)),
      definition.description,
      createElement("code", {}, definition.expression),
      createElement("span", { className: "muted" }, `${time} by `, createElement("bdi", {}, definition.owner)),
      createElement(
        "div",
        { className: "actions" },
        createButton("Edit", () => this.#dialogs.openEditor(definition)),
        createButton("Delete", () => this.#dialogs.openDeletion(definition)),
      ),
    ];
  }
}
