// The editor's list of tags and keywords that complete the word at the caret.

import { listTags } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { endsWithOperand, quoteTag, splitTokens } from "./syntax.js";

/** @typedef {{ text: string, detail: string, start: number, end: number }} Completion */

const OPERATORS = { "AND ": "in both", "AND NOT ": "except", "OR ": "in either", "XOR ": "in exactly one" };
const FUNCTIONS = {
  "NOT ": "all other users",
  ALL: "all known users",
  "ANY(": "union",
  "AT_LEAST(": "in k or more",
  "SAMPLE(": "from, to percent, salt",
};
const MAX_TAG_COUNT = 8;

/** Shorter than the gap between keystrokes that a person notices. */
const DELAY_MILLIS = 40;

export class CompletionList {
  #list = getElement("completions", HTMLElement);
  #task = new LatestTask();
  /** @type {Completion[]} */
  #completions = [];
  #selectedIndex = 0;
  #input;
  #applyCompletion;

  /**
   * @param {HTMLTextAreaElement} input
   * @param {(completion: Completion) => void} applyCompletion
   */
  constructor(input, applyCompletion) {
    this.#input = input;
    this.#applyCompletion = applyCompletion;
    // A click must not take the focus from the editor.
    this.#list.addEventListener("mousedown", (event) => event.preventDefault());
  }

  /** @param {boolean} isExplicit whether to offer completions even before the first character of a word */
  update(isExplicit) {
    this.close();
    const { value, selectionStart } = this.#input;
    const token = splitTokens(value).find(
      ({ kind, end }) => end === selectionStart && (kind === "tag" || kind === "keyword"),
    );
    if (token === undefined && !isExplicit) {
      return;
    }
    const word = token ?? { name: "", text: "", start: selectionStart, end: selectionStart };
    const expectsOperator = endsWithOperand(value.slice(0, word.start));
    const loadCompletions = async (/** @type {AbortSignal} */ signal) => {
      const tags = expectsOperator ? [] : (await listTags({ prefix: word.name }, MAX_TAG_COUNT, signal)).tags;
      const keywords = Object.entries(expectsOperator ? OPERATORS : FUNCTIONS)
        .filter(([keyword]) => keyword.startsWith(word.text.toUpperCase()))
        .map(([text, detail]) => ({ text, detail }));
      const tagChoices = tags.map(({ tag, count }) => ({ text: quoteTag(tag), detail: formatCompact(count) }));
      // Enter and Tab take the first choice, which must not turn a complete keyword into a tag.
      const choices = token?.kind === "keyword" ? [...keywords, ...tagChoices] : [...tagChoices, ...keywords];
      const isComplete = choices.length === 1 && choices[0].text.trim() === word.text;
      this.#open(isComplete ? [] : choices.map((choice) => ({ ...choice, start: word.start, end: word.end })));
    };
    this.#task.schedule(DELAY_MILLIS, loadCompletions, () => this.close());
  }

  close() {
    this.#task.cancel();
    this.#open([]);
  }

  /**
   * Returns whether the list has used the key.
   * @param {string} key
   */
  handleKey(key) {
    const count = this.#completions.length;
    if (count === 0) {
      return false;
    }
    if (key === "ArrowDown" || key === "ArrowUp") {
      this.#select((this.#selectedIndex + (key === "ArrowDown" ? 1 : count - 1)) % count);
    } else if (key === "Enter" || key === "Tab") {
      this.#applyCompletion(this.#completions[this.#selectedIndex]);
    } else if (key === "Escape") {
      this.close();
    } else {
      return false;
    }
    return true;
  }

  /** @param {Completion[]} completions */
  #open(completions) {
    this.#completions = completions;
    this.#list.hidden = completions.length === 0;
    this.#list.replaceChildren(
      ...completions.map((completion, index) =>
        createElement(
          "div",
          { id: `completion-${index}`, role: "option", onclick: () => this.#applyCompletion(completion) },
          createElement("code", {}, completion.text),
          createElement("span", { className: "muted" }, completion.detail),
        ),
      ),
    );
    this.#select(0);
  }

  /** @param {number} selectedIndex */
  #select(selectedIndex) {
    this.#selectedIndex = selectedIndex;
    for (const [index, option] of [...this.#list.children].entries()) {
      option.ariaSelected = String(index === selectedIndex);
    }
    this.#input.setAttribute("aria-activedescendant", this.#list.children[selectedIndex]?.id ?? "");
  }
}
