// The tags of one user, and why an expression selects that user or not.

import { postJson } from "./api.js";
import { createElement, createPlaceholder, createTable, describeError, getElement } from "./dom.js";
import { formatAmount, formatCount } from "./format.js";
import { LatestTask } from "./latest-task.js";
import { readExpressionLine } from "./link-state.js";
import { describeDates } from "./missing-days.js";
import { hasRole } from "./session.js";
import { parseTagPrefix } from "./syntax.js";

/** @typedef {{ expression: string, matches: boolean }} Match */

const MAX_ROW_COUNT = 1000;

/** Each lookup is audited and names a person, so this view never refreshes by itself, and keeps the ID out of the link. */
export class UserView {
  #task = new LatestTask();
  #result = getElement("user-result", HTMLElement);
  #expression = getElement("user-expression", HTMLInputElement);

  constructor() {
    getElement("user-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#lookUpUser();
    });
  }

  /** @param {string[]} roles */
  show(roles) {
    const isAllowed = hasRole(roles, "export");
    getElement("user-submit", HTMLButtonElement).disabled = !isAllowed;
    this.#expression.value = readExpressionLine();
    this.#result.replaceChildren(
      createPlaceholder(isAllowed ? "Each lookup is recorded in the audit log." : "A lookup needs the export role."),
    );
    getElement("user-id", HTMLInputElement).focus();
  }

  hide() {
    this.#task.cancel();
    this.#result.replaceChildren();
  }

  #lookUpUser() {
    const request = {
      user_id: getElement("user-id", HTMLInputElement).value.trim(),
      prefix: parseTagPrefix(getElement("user-prefix", HTMLInputElement).value),
      expression: this.#expression.value.trim() || null,
    };
    this.#result.replaceChildren(createPlaceholder("Looking up…"));
    this.#task.schedule(
      0,
      async (signal) => {
        const user = await postJson("users/lookup", request, signal);
        signal.throwIfAborted();
        this.#result.replaceChildren(...createContent(request.user_id, user));
      },
      (error) => this.#result.replaceChildren(createElement("p", { className: "message error" }, describeError(error))),
    );
  }
}

/**
 * @param {string} userId
 * @param {{ known: boolean, suppressed: boolean, tags: { tag: string, value: string }[], matches?: boolean, operands?: Match[], today?: string }} user
 */
function createContent(userId, user) {
  if (!user.known) {
    const state = user.suppressed ? "is suppressed: it was deleted, and updates cannot add it again" : "is unknown";
    return [createPlaceholder(`The user ${userId} ${state}.`)];
  }
  const tagRows = user.tags
    .slice(0, MAX_ROW_COUNT)
    .map(({ tag, value }) => [createElement("bdi", {}, tag), formatAmount(value)]);
  const tags = createTable("user-table", ["Tag", "Value"], tagRows);
  const rest = user.tags.length > tagRows.length ? ` The first ${formatCount(tagRows.length)} are shown.` : "";
  tags.createCaption().append(`Tags of the user ${userId} (${formatCount(user.tags.length)}).${rest}`);
  if (user.operands === undefined) {
    return [tags];
  }
  const createMatch = (/** @type {boolean} */ matches) =>
    createElement("span", { className: matches ? "index above" : "index below" }, matches ? "Yes" : "No");
  const operands = createTable(
    "user-table",
    ["Expression", "Matches"],
    [
      [createElement("strong", {}, "The whole expression"), createMatch(user.matches === true)],
      ...user.operands.map(({ expression, matches }) => [createElement("code", {}, expression), createMatch(matches)]),
    ],
  );
  operands.createCaption().append(describeDates(user));
  return [operands, tags];
}
