// The expression editor: a transparent text area over a highlighted copy of its text.

import { CompletionList } from "./completion.js";
import { createElement, getElement, setVariables } from "./dom.js";
import { planInsertion } from "./insertion.js";
import { quoteTag, splitTokens } from "./syntax.js";

export class Editor {
  #input = getElement("expression", HTMLTextAreaElement);
  #highlight = getElement("expression-highlight", HTMLElement);
  #completions = new CompletionList(this.#input, ({ text, start, end }) => this.#replaceText(text, start, end));
  #handleChange;

  /** @param {(isFinal: boolean) => void} handleChange `isFinal` is false while the user may still be typing */
  constructor(handleChange) {
    this.#handleChange = handleChange;
    this.#input.addEventListener("input", () => {
      this.markError(null);
      this.#completions.update(false);
      handleChange(false);
    });
    this.#input.addEventListener("keydown", (event) => this.#handleKey(event));
    for (const type of ["blur", "click"]) {
      this.#input.addEventListener(type, () => this.#completions.close());
    }
  }

  get text() {
    return this.#input.value;
  }

  set text(text) {
    this.#input.value = text;
    this.markError(null);
  }

  focus() {
    this.#input.focus();
  }

  /** @param {string} tag */
  insertTag(tag) {
    const { text, start, end } = planInsertion(this.text, this.#input.selectionStart, this.#input.selectionEnd, tag);
    this.#replaceText(text, start, end);
  }

  /**
   * Narrows the whole expression to the users of a tag.
   * @param {string} tag
   */
  intersectWithTag(tag) {
    const hasWeakerOperator = splitTokens(this.text).some(({ text }) => /^x?or$/i.test(text));
    const audience = hasWeakerOperator ? `(${this.text.trim()})` : this.text.trim();
    this.#replaceText(audience === "" ? quoteTag(tag) : `${audience} AND ${quoteTag(tag)}`, 0, this.text.length);
  }

  /**
   * Highlights the text, and underlines the token at `errorIndex`, or the end if there is none there.
   * @param {number | null} errorIndex
   */
  markError(errorIndex) {
    const tokens = splitTokens(this.text);
    const spans = tokens.map(({ kind, text }) => createElement("span", { className: kind }, text));
    // The last span also gives a trailing line break its height.
    spans.push(createElement("span", {}, "\u00a0"));
    if (errorIndex !== null) {
      spans.at(tokens.findIndex(({ end }) => errorIndex < end))?.classList.add("invalid");
    }
    this.#input.ariaInvalid = String(errorIndex !== null);
    this.#highlight.replaceChildren(...spans);
    const anchor = spans.at(tokens.findIndex(({ end }) => this.#input.selectionStart <= end));
    if (anchor !== undefined && this.#input.parentElement !== null) {
      setVariables(this.#input.parentElement, { left: anchor.offsetLeft, top: anchor.offsetTop + anchor.offsetHeight });
    }
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.isComposing || event.shiftKey) {
      return;
    }
    if (this.#completions.handleKey(event.key)) {
      event.preventDefault();
    } else if (event.key === " " && event.ctrlKey) {
      event.preventDefault();
      this.#completions.update(true);
    } else {
      this.#completions.close();
      if (event.key === "Enter") {
        event.preventDefault();
        this.#handleChange(true);
      }
    }
  }

  /**
   * @param {string} text
   * @param {number} start
   * @param {number} end
   */
  #replaceText(text, start, end) {
    this.#input.focus();
    this.#input.setSelectionRange(start, end);
    // Deprecated, but still the only edit that the browser's undo history records.
    document.execCommand("insertText", false, text);
    this.#completions.close();
    this.#handleChange(true);
  }
}
