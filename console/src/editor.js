// The expression editor: a transparent text area over a highlighted copy of its text.

import { CompletionList } from "./completion.js";
import { createElement, getElement, setVariables } from "./dom.js";
import { planInsertion } from "./insertion.js";
import { quoteTag, splitTokens } from "./syntax.js";

/** The layout of one element per token takes quadratic time, so a longer expression is shown without colors. */
const MAX_HIGHLIGHTED_TOKEN_COUNT = 1000;

export class Editor {
  #input = getElement("expression", HTMLTextAreaElement);
  #highlight = getElement("expression-highlight", HTMLElement);
  #completions = new CompletionList(this.#input, ({ text, start, end }) => this.#replaceText(text, start, end));
  #handleChange;
  /** The text between the two edits that add a pair of parentheses. @type {string | null} */
  #halfEditedText = null;

  /** @param {(isFinal: boolean) => void} handleChange `isFinal` is false while the user may still be typing */
  constructor(handleChange) {
    this.#handleChange = handleChange;
    this.#input.addEventListener("input", (event) => {
      if (event instanceof InputEvent && event.inputType.startsWith("history") && this.text === this.#halfEditedText) {
        // The browser ignores a command during the event of another.
        setTimeout(() => document.execCommand(event.inputType === "historyUndo" ? "undo" : "redo"));
      }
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
    const { text, start, end, extendsWhole } = planInsertion(
      this.text,
      this.#input.selectionStart,
      this.#input.selectionEnd,
      tag,
    );
    if (extendsWhole) {
      this.intersectWithTag(tag);
    } else {
      this.#replaceText(text, start, end);
    }
  }

  /**
   * Narrows the whole expression to the users of a tag.
   * @param {string} tag
   */
  intersectWithTag(tag) {
    let depth = 0;
    const hasWeakerOperator = splitTokens(this.text).some(({ text }) => {
      depth += Number(text === "(") - Number(text === ")");
      return depth === 0 && /^x?or$/i.test(text);
    });
    const start = this.text.length - this.text.trimStart().length;
    const end = this.text.trimEnd().length;
    // The text itself is not inserted again, which takes time quadratic in its number of lines.
    if (end === 0) {
      this.#replaceText(quoteTag(tag), 0, this.text.length);
    } else if (hasWeakerOperator) {
      this.#replaceText("(", start, start);
      this.#halfEditedText = this.text;
      this.#replaceText(`) AND ${quoteTag(tag)}`, end + 1, this.text.length);
    } else {
      this.#replaceText(` AND ${quoteTag(tag)}`, end, this.text.length);
    }
  }

  /**
   * Highlights the text, and underlines the token at `errorIndex`, or the end if there is none there.
   * @param {number | null} errorIndex
   */
  markError(errorIndex) {
    // Each read of these properties takes time linear in the length of the text.
    const { value: text, selectionStart } = this.#input;
    const tokens = splitTokens(text);
    const errorToken = errorIndex === null ? undefined : tokens.find(({ end }) => errorIndex < end);
    const caretToken = tokens.find(({ end }) => selectionStart <= end);
    const isHighlighted = tokens.length <= MAX_HIGHLIGHTED_TOKEN_COUNT;
    // The last span also gives a trailing line break its height.
    const endSpan = createElement("span", { className: errorIndex !== null && !errorToken ? "invalid" : "" }, "\u00a0");
    let anchor = endSpan;
    let plainStart = 0;
    const nodes = [];
    for (const token of tokens.filter((token) => isHighlighted || token === errorToken || token === caretToken)) {
      const span = createElement("span", { className: isHighlighted ? token.kind : "" }, token.text);
      span.classList.toggle("invalid", token === errorToken);
      anchor = token === caretToken ? span : anchor;
      nodes.push(text.slice(plainStart, token.start), span);
      plainStart = token.end;
    }
    this.#input.ariaInvalid = String(errorIndex !== null);
    this.#highlight.replaceChildren(...nodes, text.slice(plainStart), endSpan);
    if (this.#input.parentElement !== null) {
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
