// A tolerant tokenizer for highlighting and completion. The node's parser alone decides what is valid.

/** @typedef {"space" | "keyword" | "tag" | "pattern" | "definition" | "number" | "punctuation"} TokenKind */
/** @typedef {{ kind: TokenKind, text: string, start: number, end: number, name: string }} Token */

const KEYWORD = /^(and|or|xor|not|but|all|any|at_least)$/i;
const BARE_CHARACTER = String.raw`[\p{L}\p{Nd}\p{Mn}\p{Mc}_:.\/=\-]`;
const BARE_NAME = new RegExp(`^${BARE_CHARACTER}+$`, "u");
const QUOTE_PAIRS = [
  ['"', '"'],
  ["'", "'"],
  ["“”„‟«»", '"“”„‟«»'],
  ["‘’‚‛‹›", "'‘’‚‛‹›"],
];
const QUOTED = QUOTE_PAIRS.map(([open, close]) => String.raw`[${open}]((?:\\.|[^\\${close}])*)[${close}]?`).join("|");
const CLOSING_QUOTE = new RegExp(`[${QUOTE_PAIRS.map(([, close]) => close).join("")}]$`, "u");
const DATE = String.raw`\{[\w +\-]{0,20}\}`;
const TOKEN = new RegExp(
  String.raw`\s+|@?(?:((?:${BARE_CHARACTER}|${DATE})+)|(?:${QUOTED})(?:${DATE})?)\*?|[<>!]=|.`,
  "gsu",
);
const COMPARISON_OPERATOR = /^([<>]=?|[=!]=)$/;

/**
 * Returns tokens that cover all of `text`.
 * @param {string} text
 */
export function splitTokens(text) {
  /** @type {Token[]} */
  const tokens = [];
  for (const match of text.matchAll(TOKEN)) {
    const [tokenText, bareName, ...quotedNames] = match;
    const quotedName = quotedNames.find((name) => name !== undefined)?.replace(/\\(.)/gsu, "$1");
    const name = bareName ?? quotedName;
    /** @type {TokenKind} */
    let kind = "tag";
    if (name === undefined) {
      kind = tokenText.trim() === "" ? "space" : "punctuation";
    } else if (tokenText.startsWith("@")) {
      kind = "definition";
    } else if (tokenText.endsWith("*")) {
      kind = "pattern";
    } else if (KEYWORD.test(tokenText)) {
      kind = "keyword";
    } else if (/\bat_least\s*\(\s*$/i.test(text.slice(Math.max(0, match.index - 20), match.index))) {
      kind = "number";
    }
    tokens.push({ kind, text: tokenText, start: match.index, end: match.index + tokenText.length, name: name ?? "" });
  }
  classifyByContext(tokens.filter((token) => token.kind !== "space"));
  return tokens;
}

/**
 * Marks TO, SAMPLE, SUM and `==`, which are no names only where no tag could stand, and the numbers of samples and comparisons.
 * @param {Token[]} tokens
 */
function classifyByContext(tokens) {
  let isInSample = false;
  for (const [index, token] of tokens.entries()) {
    if (isInSample) {
      token.kind = token.kind === "tag" ? "number" : token.kind;
      isInSample = token.text !== ")";
    } else if (/^sample$/i.test(token.text) && tokens[index + 1]?.text === "(") {
      token.kind = "keyword";
      isInSample = true;
    } else if (/^to$/i.test(token.text) && tokens[index - 1]?.kind === "tag") {
      token.kind = "keyword";
    } else if (/^sum$/i.test(token.text) && tokens[index + 1]?.text === "(") {
      token.kind = "keyword";
    } else if (token.text.startsWith("==") && (tokens[index - 1]?.kind === "tag" || tokens[index - 1]?.text === ")")) {
      token.kind = token.text === "==" ? "punctuation" : "number";
    } else if (token.kind === "tag" && isComparisonOperator(tokens[index - 1])) {
      token.kind = "number";
    }
  }
}

/** @param {Token | undefined} token */
function isComparisonOperator(token) {
  return token?.kind === "punctuation" && COMPARISON_OPERATOR.test(token.text);
}

/** @param {Token} token */
function hasRelativeDate({ text, name }) {
  return text.includes("{") && (text.startsWith(name) || /\}\*?$/.test(text));
}

/**
 * Returns whether `token` is a name whose quote is never closed.
 * @param {Token} token
 */
export function hasOpenQuote({ text }) {
  const name = text.replace(/^@/, "").replace(/\\./gsu, "_");
  return /^\p{Quotation_Mark}/u.test(name) && !/.\p{Quotation_Mark}(\{[^}]*\})?\*?$/su.test(name);
}

/**
 * Returns the tokens of `text` without spaces. Each tag range, sample and comparison is one token, with the `kind`, `text` and `name` of its first.
 * @param {string} text
 */
export function splitOperands(text) {
  const tokens = splitTokens(text).filter(({ kind }) => kind !== "space");
  const joined = [];
  for (let index = 0; index < tokens.length;) {
    const lastIndex = Math.min(findOperandEnd(tokens, index), tokens.length - 1);
    joined.push({ ...tokens[index], end: tokens[lastIndex].end, isRange: isKeyword(tokens[index + 1], "to") });
    index = lastIndex + 1;
  }
  return joined;
}

/**
 * Returns the index of the last token that belongs to the one at `index`.
 * @param {Token[]} tokens
 * @param {number} index
 */
function findOperandEnd(tokens, index) {
  if (isKeyword(tokens[index + 1], "to")) {
    return index + 2;
  }
  let lastIndex = index;
  if (isKeyword(tokens[index], "sample") || isKeyword(tokens[index], "sum")) {
    while (lastIndex < tokens.length && tokens[lastIndex].text !== ")") {
      lastIndex++;
    }
    if (lastIndex === tokens.length && isKeyword(tokens[index], "sum")) {
      return index;
    }
  }
  const next = tokens[lastIndex + 1];
  if (isComparisonOperator(next)) {
    return lastIndex + 2;
  }
  return next?.kind === "number" && next.text.startsWith("==") ? lastIndex + 1 : lastIndex;
}

/**
 * @param {Token | undefined} token
 * @param {string} keyword in lower case
 */
function isKeyword(token, keyword) {
  return token?.kind === "keyword" && token.text.toLowerCase() === keyword;
}

/**
 * Returns `name` as it is written in an expression.
 * @param {string} name
 */
export function quoteTag(name) {
  return BARE_NAME.test(name) && !KEYWORD.test(name) ? name : `"${name.replace(/["\\]/g, "\\$&")}"`;
}

/**
 * Returns the form in which a node stores `name`.
 * @param {string} name
 */
function normalizeTag(name) {
  return name.normalize("NFC").replace(/[\u00a0\u2007\u202f]/g, " ");
}

/**
 * Returns the normal form of the tag that a user has typed: in quotes, as an expression needs it, or without.
 * @param {string} text
 */
export function parseTagName(text) {
  const trimmed = text.trim();
  const [token, ...otherTokens] = splitTokens(trimmed);
  const isOneName = token?.kind === "tag" && otherTokens.length === 0 && CLOSING_QUOTE.test(trimmed);
  return normalizeTag(isOneName ? token.name : trimmed);
}

/**
 * Like `parseTagName`, for a prefix. It may end with the `*` of a pattern.
 * @param {string} text
 */
export function parseTagPrefix(text) {
  return parseTagName(text.trim().replace(/\*$/, ""));
}

/**
 * Returns false only if the valid `expression` certainly does not read `tag`, which is in its normal form.
 * @param {string} expression
 * @param {string} tag
 */
export function mayReadTag(expression, tag) {
  const tokens = splitTokens(expression).filter((token) => token.kind !== "space");
  return tokens.some((token, index) => {
    const { kind, text, name } = token;
    if (kind === "definition" || hasRelativeDate(token)) {
      return true;
    }
    if (isKeyword(token, "to")) {
      // Every tag of a range starts with the common prefix of its ends, up to a digit: digits compare as numbers.
      const [first, last] = [index - 1, index + 1].map((endIndex) => normalizeTag(tokens[endIndex]?.name ?? ""));
      let length = 0;
      while (length < first.length && first[length] === last[length] && !/\d/.test(first[length])) {
        length++;
      }
      return tag.startsWith(first.slice(0, length));
    }
    return kind === "pattern" || text === "*" ? tag.startsWith(normalizeTag(name)) : normalizeTag(name) === tag;
  });
}

/**
 * Returns the distinct tags, definitions and comparisons of `expression`, each as an expression.
 * @param {string} expression
 */
export function listOperands(expression) {
  const operands = splitOperands(expression).flatMap((token) => {
    const text = expression.slice(token.start, token.end);
    if (token.isRange || token.kind === "pattern") {
      return `ANY(${text})`;
    }
    if (token.kind === "tag" && text === token.text && !hasRelativeDate(token)) {
      return quoteTag(token.name);
    }
    return token.kind === "tag" || token.kind === "definition" || isKeyword(token, "sum") ? text : [];
  });
  return [...new Set(operands)];
}

/**
 * Returns whether an operator or a comma, as opposed to an operand, may follow `text`.
 * @param {string} text
 */
export function endsWithOperand(text) {
  const last = splitTokens(text).findLast((token) => token.kind !== "space");
  return (
    last !== undefined &&
    (["tag", "pattern", "definition", "number"].includes(last.kind) || /^(\)|all)$/i.test(last.text))
  );
}
