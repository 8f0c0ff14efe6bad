// The editor's list of tags, definitions and keywords that complete the word at the caret.

import { listDefinitions, listTags } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatCompact } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { endsWithOperand, hasOpenQuote, quoteTag, splitTokens } from "./syntax.js";

/** @typedef {{ text: string, detail: string, start: number, end: number }} Completion */

const OPERATORS = { "AND ": "in both", "AND NOT ": "except", "OR ": "in either", "XOR ": "in exactly one" };
const FUNCTIONS = {
  "NOT ": "all other users",
  ALL: "all known users",
  "ANY(": "union",
  "AT_LEAST(": "in k or more",
  "SAMPLE(": "from, to percent, salt",
  "SUM(": "of values, to compare",
};
const MAX_NAME_COUNT = 8;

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
    const token = findWord(value, selectionStart, isExplicit);
    if (token === undefined && !isExplicit) {
      return;
    }
    const word = token ?? { name: "", text: "", start: selectionStart, end: selectionStart };
    const expectsOperator = endsWithOperand(value.slice(0, word.start));
    const loadCompletions = async (/** @type {AbortSignal} */ signal) => {
      const listChoices = word.text.startsWith("@") ? listDefinitionChoices : listTagChoices;
      let nameChoices = expectsOperator ? [] : await listChoices(word.name, signal);
      if (nameChoices.length === 0 && !expectsOperator && word.name !== word.name.toLowerCase()) {
        nameChoices = await listChoices(word.name.toLowerCase(), signal);
      }
      const keywords = Object.entries(expectsOperator ? OPERATORS : FUNCTIONS)
        .filter(([keyword]) => keyword.startsWith(word.text.toUpperCase()))
        .map(([text, detail]) => ({ text, detail }));
      // Enter and Tab take the first choice, which must not turn a complete keyword into a tag.
      const choices = token?.kind === "keyword" ? [...keywords, ...nameChoices] : [...nameChoices, ...keywords];
      const isComplete = choices.length === 1 && choices[0].text.trim() === value.slice(word.start, word.end);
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

/**
 * Returns the part of a name or keyword before `caret`, with the `end` of all that a completion replaces.
 * @param {string} text
 * @param {number} caret
 * @param {boolean} isExplicit whether to accept a caret inside an existing word
 */
function findWord(text, caret, isExplicit) {
  // The quote of a name that is being typed would otherwise take in the rest of the text.
  const word = splitTokens(text.slice(0, caret)).at(-1);
  if (word === undefined || !(["tag", "definition", "keyword"].includes(word.kind) || word.text === "@")) {
    return undefined;
  }
  const tokens = splitTokens(text);
  const end =
    hasOpenQuote(word) && tokens.some(hasOpenQuote)
      ? caret
      : (tokens.find((token) => caret <= token.end)?.end ?? caret);
  return end === caret || isExplicit ? { ...word, end } : undefined;
}

/**
 * @param {string} prefix
 * @param {AbortSignal} signal
 */
async function listTagChoices(prefix, signal) {
  const { tags } = await listTags({ prefix }, MAX_NAME_COUNT, signal);
  return tags.map(({ tag, count }) => ({ text: quoteTag(tag), detail: formatCompact(count) }));
}

/**
 * @param {string} prefix
 * @param {AbortSignal} signal
 */
async function listDefinitionChoices(prefix, signal) {
  const definitions = await listDefinitions(prefix, signal);
  return definitions
    .slice(0, MAX_NAME_COUNT)
    .map(({ name, description }) => ({ text: `@${quoteTag(name)}`, detail: description }));
}
