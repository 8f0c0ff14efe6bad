// Tells a node's JSON responses from what a proxy, a login page or another service returns.

/** @typedef {(value: any) => boolean} Validator */

/** A null count is withheld. @type {Validator} */
const isCount = (value) => value === null || (Number.isInteger(value) && value >= 0);

/** @type {Validator} */
const isString = (value) => typeof value === "string";

/** @type {(isElement: Validator) => Validator} */
const createListValidator = (isElement) => (value) => Array.isArray(value) && value.every(isElement);

/** @type {(...names: string[]) => Validator} */
const hasOnlyFields =
  (...names) =>
  (value) =>
    value.constructor === Object && Object.keys(value).every((name) => names.includes(name));

const isTagList = createListValidator((entry) => isString(entry?.tag) && isCount(entry.count));

/** @type {Record<string, Validator>} */
const VALIDATORS_BY_OPERATION = {
  "POST aggregate": ({ count, sum }) => isCount(count) && (sum === null || isString(sum)),
  "POST crosstab": ({ labels, counts }) =>
    createListValidator(createListValidator(isString))(labels) && createListValidator(isCount)(counts),
  "POST users/lookup": ({ known, tags }) => typeof known === "boolean" && Array.isArray(tags),
  "POST breakdown": ({ count, tags }) => isCount(count) && isTagList(tags),
  "GET cluster": ({ id_type }) => isString(id_type),
  "POST count": ({ count }) => isCount(count),
  "GET identity": ({ roles }) => createListValidator(isString)(roles),
  "GET nodes": ({ nodes }) => createListValidator((node) => isString(node?.node_id))(nodes),
  "POST overlap": ({ counts }) => createListValidator(createListValidator(isCount))(counts),
  "GET ranges": ({ ranges }) => createListValidator((range) => isString(range?.range_id))(ranges),
  "GET tags": ({ tags, next_tag }) => isTagList(tags) && (next_tag === null || isString(next_tag)),
  "GET sign-on": hasOnlyFields("authorization_endpoint", "client_id", "scope"),
  "POST sign-on/token": ({ token }) => isString(token),
  "GET definitions": ({ definitions }) =>
    createListValidator((entry) => isString(entry?.name) && isString(entry.expression))(definitions),
  "POST definitions": hasOnlyFields("unknown_tags", "missing_days"),
  "POST definitions/delete": hasOnlyFields(),
  "POST tags/save": ({ count }) => isCount(count),
};

/**
 * @param {string} method
 * @param {string} target the path after `v1/`, with or without a query string
 * @param {unknown} body
 */
export function isWellFormedResponse(method, target, body) {
  // Only a node says below which size it withholds a count.
  if (/** @type {any} */ (body)?.count === null && !Object.hasOwn(Object(body), "min_audience_size")) {
    return false;
  }
  return body !== null && VALIDATORS_BY_OPERATION[`${method} ${target.split("?")[0]}`](body);
}

/**
 * @param {number} status the response's HTTP status
 * @param {any} body
 */
export function isWellFormedProblem(status, body) {
  return status >= 400 && body?.status === status && isString(body.code) && isString(body.detail);
}
