// Creating, changing and deleting a definition.

import { ApiError, postJson } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement, showNotification } from "./dom.js";
import { parseTagName, quoteTag } from "./syntax.js";

/** @typedef {{ name: string, description: string, expression: string }} Content */

/** A change waits for every range, and for the changes of others. */
const CHANGE_TIMEOUT_MILLIS = 30_000;

export class DefinitionDialogs extends EventTarget {
  #name = getElement("definition-name", HTMLInputElement);
  #description = getElement("definition-description", HTMLTextAreaElement);
  #expression = getElement("definition-expression", HTMLTextAreaElement);
  #replaceButton = getElement("definition-replace", HTMLButtonElement);
  #editDialog = new FormDialog("definition-dialog", (_, submitter) => this.#putDefinition(submitter));
  #deleteDialog = new FormDialog("delete-dialog", () => this.#deleteDefinition());
  /** With the sequence, it keeps a delayed attempt from undoing a later one. */
  #producerId = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  #sequence = 0;
  /** The last change, as JSON, while its outcome is unknown. @type {string | null} */
  #unconfirmedChange = null;
  /** The definition as the open dialog has found it; a new one has an empty name. @type {Content} */
  #selected = { name: "", description: "", expression: "" };

  /** It dispatches "change" after each attempt at a change. */
  constructor() {
    super();
    this.#name.addEventListener("input", () => {
      this.#replaceButton.hidden = true;
      this.#editDialog.showMessage("", false);
    });
    window.addEventListener("hashchange", () => {
      this.#editDialog.cancel();
      this.#deleteDialog.cancel();
    });
  }

  /** @param {Content} definition a new one has an empty name */
  openEditor(definition) {
    this.#selectDefinition(definition);
    this.#name.value = definition.name && quoteTag(definition.name);
    this.#name.readOnly = definition.name !== "";
    this.#description.value = definition.description;
    this.#expression.value = definition.expression;
    this.#replaceButton.hidden = true;
    this.#editDialog.open();
  }

  /** @param {Content} definition */
  openDeletion(definition) {
    this.#selectDefinition(definition);
    getElement("delete-title", HTMLElement).textContent = `Delete @${quoteTag(definition.name)}?`;
    this.#deleteDialog.open();
  }

  /** @param {Content} definition */
  #selectDefinition(definition) {
    this.#selected = definition;
    this.#unconfirmedChange = null;
  }

  #getCondition() {
    return { if_expression: this.#selected.expression, if_description: this.#selected.description };
  }

  /** @param {HTMLElement | null} submitter */
  async #putDefinition(submitter) {
    const isEdit = this.#selected.name !== "";
    const name = isEdit ? this.#selected.name : parseTagName(this.#name.value.trim().replace(/^@/, ""));
    const isConditional = submitter !== this.#replaceButton;
    const expression = readText(this.#expression, this.#selected.expression);
    const description = readText(this.#description, this.#selected.description);
    try {
      await this.#sendChange(this.#editDialog, "definitions", {
        name,
        expression,
        description: isEdit ? description : description || null,
        allow_unknown_tags: isEdit && expression === this.#selected.expression,
        ...(isConditional && (isEdit ? this.#getCondition() : { if_absent: true })),
      });
    } catch (error) {
      if (!(isConditional && error instanceof ApiError && error.code === "conflict")) {
        throw error;
      }
      this.#replaceButton.hidden = false;
      this.#editDialog.showMessage(
        isEdit
          ? "This definition has been changed or deleted meanwhile. Cancel to see that, or replace it for everybody."
          : "This definition exists. Replace it for everybody, or enter another name.",
        true,
      );
      return false;
    }
    showNotification(`Defined @${quoteTag(name)}`);
    return true;
  }

  async #deleteDefinition() {
    const { name } = this.#selected;
    try {
      await this.#sendChange(this.#deleteDialog, "definitions/delete", { name, ...this.#getCondition() });
    } catch (error) {
      throw error instanceof ApiError && /if_(expression|description)$/.test(error.message)
        ? new Error("This definition has been changed or deleted meanwhile. Cancel to see that.")
        : error;
    }
    showNotification(`Deleted @${quoteTag(name)}`);
    return true;
  }

  /**
   * A repetition keeps its sequence, so that it does not conflict with the effect of its own first attempt.
   * @param {FormDialog} dialog
   * @param {string} path
   * @param {Record<string, unknown>} fields
   */
  async #sendChange(dialog, path, fields) {
    dialog.disableCancellation();
    const change = JSON.stringify([path, fields]);
    if (change !== this.#unconfirmedChange) {
      this.#sequence++;
    }
    this.#unconfirmedChange = null;
    try {
      const producer = { producer_id: this.#producerId, sequence: this.#sequence };
      await postJson(path, { ...fields, ...producer, timeout_ms: CHANGE_TIMEOUT_MILLIS });
    } catch (error) {
      if (error instanceof ApiError && error.isRefusal) {
        throw error;
      }
      this.#unconfirmedChange = change;
      throw new Error(
        `${describeError(error).split("; ")[0]}\nThe change may have taken effect. Repeating it is safe.`,
      );
    } finally {
      this.dispatchEvent(new Event("change"));
    }
  }
}

/**
 * Returns `initialText` unless the user has changed it, since a text area converts its line breaks.
 * @param {HTMLTextAreaElement} textArea
 * @param {string} initialText
 */
function readText(textArea, initialText) {
  return textArea.value === initialText.replace(/\r\n?/g, "\n") ? initialText : textArea.value;
}
