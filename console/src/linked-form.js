import { getElement } from "./dom.js";
import { readExpressionLine, readLinkState, updateLinkState } from "./link-state.js";

/** The named inputs of a view. Their values are part of the link, and take effect on Enter or when the focus leaves them. */
export class LinkedForm {
  #inputs;

  /**
   * @param {string} viewId
   * @param {() => void} handleChange
   */
  constructor(viewId, handleChange) {
    this.#inputs = [...getElement(viewId, HTMLElement).querySelectorAll("input")];
    for (const input of this.#inputs) {
      input.addEventListener("change", () => {
        const { expression, ...report } = this.getValues();
        updateLinkState({ expression, report });
        handleChange();
      });
    }
  }

  readLink() {
    const { report } = readLinkState();
    for (const input of this.#inputs) {
      input.value = input.name === "expression" ? readExpressionLine() : (report[input.name] ?? "");
    }
  }

  getValues() {
    return Object.fromEntries(this.#inputs.map(({ name, value }) => [name, value.trim()]));
  }
}
