// Where a clicked tag goes in an expression, and what joins it to its neighbors.

import { endsWithOperand, quoteTag, splitOperands } from "./syntax.js";

/** @typedef {import("./syntax.js").Token} Token */

/**
 * Returns the edit that replaces the selected tokens with `tag`, or else adds it after the operand at the caret.
 * `extendsWhole` says that it goes after the whole expression.
 * @param {string} expression
 * @param {number} selectionStart
 * @param {number} selectionEnd
 * @param {string} tag
 */
export function planInsertion(expression, selectionStart, selectionEnd, tag) {
  const tokens = splitOperands(expression);
  const findTokenAround = (/** @type {number} */ index) =>
    tokens.find(({ start, end }) => start < index && index < end);
  let start = findTokenAround(selectionStart)?.start ?? selectionStart;
  let end = findTokenAround(selectionEnd)?.end ?? selectionEnd;
  if (selectionStart === selectionEnd) {
    end = skipOperand(expression, tokens, end);
    start = end;
  }
  const before = expression.slice(0, start);
  const after = expression.slice(end);
  const joiner = isInsideFunction(tokens.filter((token) => token.end <= start)) ? "," : "AND";
  const text = [
    endsWithOperand(before) ? `${joiner} ` : "",
    quoteTag(tag),
    startsOperand(tokens.find((token) => token.start >= end)) ? ` ${joiner}` : "",
  ].join("");
  const leadingSpace = /[^\s(]$/.test(before) && !text.startsWith(",") ? " " : "";
  const extendsWhole =
    joiner === "AND" && after.trim() === "" && start === end && endsWithOperand(before) && isBalanced(tokens);
  return { extendsWhole, text: leadingSpace + text + (/^[^\s),]/.test(after) ? " " : ""), start, end };
}

/**
 * Returns the end of the operand that follows `index`. A tag inserted before it would take over its NOT.
 * @param {string} expression
 * @param {Token[]} tokens
 * @param {number} index
 */
function skipOperand(expression, tokens, index) {
  let end = index;
  let depth = 0;
  for (const token of tokens.filter(({ start }) => start >= index)) {
    if (depth === 0 && (endsWithOperand(expression.slice(0, end)) || !startsOperand(token))) {
      break;
    }
    depth += Number(token.text === "(") - Number(token.text === ")");
    end = token.end;
  }
  return end;
}

/** @param {Token[]} tokens */
function isBalanced(tokens) {
  return tokens.reduce((depth, { text }) => depth + Number(text === "(") - Number(text === ")"), 0) === 0;
}

/** @param {Token | undefined} token */
function startsOperand(token) {
  return token !== undefined && !/^([),]|and|or|xor|but)$/i.test(token.text);
}

/**
 * Returns whether the innermost parenthesis that `tokens` leave open starts a list of arguments.
 * @param {Token[]} tokens
 */
function isInsideFunction(tokens) {
  /** @type {boolean[]} */
  const openParentheses = [];
  for (const [index, { text }] of tokens.entries()) {
    if (text === "(") {
      openParentheses.push(/^(any|at_least|sum)$/i.test(tokens[index - 1]?.text ?? ""));
    } else if (text === ")") {
      openParentheses.pop();
    }
  }
  return openParentheses.at(-1) ?? false;
}
