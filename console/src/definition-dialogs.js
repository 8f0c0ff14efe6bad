// Creating, changing and deleting a definition.

import { ApiError, postJson } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement, showNotification } from "./dom.js";
import { parseTagName, quoteTag } from "./syntax.js";

/** A change waits for every range, and for the changes of others. */
const CHANGE_TIMEOUT_MILLIS = 30_000;

export class DefinitionDialogs extends EventTarget {
  #name = getElement("definition-name", HTMLInputElement);
  #description = getElement("definition-description", HTMLInputElement);
  #expression = getElement("definition-expression", HTMLTextAreaElement);
  #replaceButton = getElement("definition-replace", HTMLButtonElement);
  #editDialog = new FormDialog("definition-dialog", (_, submitter) => this.#putDefinition(submitter));
  #deleteDialog = new FormDialog("delete-dialog", () => this.#deleteDefinition());
  /** With the sequence, it keeps a delayed attempt from undoing a later one. */
  #producerId = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  #sequence = 0;
  /** The existing definition that the open dialog is for, or empty. */
  #selectedName = "";

  /** It dispatches "change" after each change. */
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

  /** @param {{ name: string, description: string, expression: string }} definition a new one has an empty name */
  openEditor({ name, description, expression }) {
    this.#selectedName = name;
    this.#name.value = name && quoteTag(name);
    this.#description.value = description;
    this.#expression.value = expression;
    this.#replaceButton.hidden = true;
    this.#editDialog.open();
  }

  /** @param {string} name */
  openDeletion(name) {
    this.#selectedName = name;
    getElement("delete-title", HTMLElement).textContent = `Delete @${quoteTag(name)}?`;
    this.#deleteDialog.open();
  }

  /** @param {HTMLElement | null} submitter */
  async #putDefinition(submitter) {
    const name = parseTagName(this.#name.value.trim().replace(/^@/, ""));
    const isEdit = name === this.#selectedName;
    const ifAbsent = !isEdit && submitter !== this.#replaceButton;
    try {
      await this.#sendChange(this.#editDialog, "definitions", {
        name,
        expression: this.#expression.value,
        description: isEdit ? this.#description.value : this.#description.value || null,
        if_absent: ifAbsent,
      });
    } catch (error) {
      if (!(ifAbsent && error instanceof ApiError && error.code === "conflict")) {
        throw error;
      }
      this.#replaceButton.hidden = false;
      this.#editDialog.showMessage("This definition exists. Replace it for everybody, or enter another name.", true);
      return false;
    }
    showNotification(`Defined @${quoteTag(name)}`);
    return true;
  }

  async #deleteDefinition() {
    await this.#sendChange(this.#deleteDialog, "definitions/delete", { name: this.#selectedName });
    showNotification(`Deleted @${quoteTag(this.#selectedName)}`);
    return true;
  }

  /**
   * @param {FormDialog} dialog
   * @param {string} path
   * @param {Record<string, unknown>} fields
   */
  async #sendChange(dialog, path, fields) {
    dialog.disableCancellation();
    try {
      const producer = { producer_id: this.#producerId, sequence: ++this.#sequence };
      await postJson(path, { ...fields, ...producer, timeout_ms: CHANGE_TIMEOUT_MILLIS });
    } catch (error) {
      if (error instanceof ApiError && error.isRefusal) {
        throw error;
      }
      throw new Error(
        `${describeError(error).split("; ")[0]}\nThe change may have taken effect. Repeating it is safe.`,
      );
    }
    this.dispatchEvent(new Event("change"));
  }
}
