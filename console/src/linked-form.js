import { getElement } from "./dom.js";
import { readExpressionLine, readLinkState, updateLinkState } from "./link-state.js";

/** The named inputs of a view. Their values are part of the link, and take effect on Enter or when the focus leaves them. */
export class LinkedForm {
  #inputs;
  #handleChange;
  #isEdited = false;

  /**
   * @param {string} viewId
   * @param {() => void} handleEdit called when the inputs no longer show the values in effect
   * @param {() => void} handleChange
   */
  constructor(viewId, handleEdit, handleChange) {
    this.#inputs = [...getElement(viewId, HTMLElement).querySelectorAll("input")];
    this.#handleChange = handleChange;
    for (const input of this.#inputs) {
      input.addEventListener("input", () => {
        this.#isEdited = true;
        handleEdit();
      });
      // An edit that restores the previous text causes no change event.
      for (const type of ["change", "blur"]) {
        input.addEventListener(type, () => this.applyValues());
      }
      input.addEventListener("keydown", (event) => event.key === "Enter" && !event.isComposing && this.applyValues());
    }
  }

  readLink() {
    const { report } = readLinkState();
    for (const input of this.#inputs) {
      input.value = input.name === "expression" ? readExpressionLine() : (report[input.name] ?? "");
    }
    this.#isEdited = false;
  }

  /** Does nothing unless there has been an edit. */
  applyValues() {
    if (this.#isEdited) {
      this.#isEdited = false;
      const { expression, ...report } = this.getValues();
      updateLinkState({ expression, report });
      this.#handleChange();
    }
  }

  getValues() {
    return Object.fromEntries(this.#inputs.map(({ name, value }) => [name, value.trim()]));
  }
}
