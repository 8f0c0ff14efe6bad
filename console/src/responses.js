// Tells a node's JSON responses from what a proxy, a login page or another service returns.

/** @typedef {(value: any) => boolean} Validator */

/** @type {Validator} */
const isCount = (value) => Number.isInteger(value) && value >= 0;

/** @type {Validator} */
const isString = (value) => typeof value === "string";

/** @type {(isElement: Validator) => Validator} */
const createListValidator = (isElement) => (value) => Array.isArray(value) && value.every(isElement);

const isTagList = createListValidator((entry) => isString(entry?.tag) && isCount(entry.count));

/** @type {Record<string, Validator>} */
const VALIDATORS_BY_PATH = {
  breakdown: ({ count, tags }) => isCount(count) && isTagList(tags),
  cluster: ({ id_type }) => isString(id_type),
  count: ({ count }) => isCount(count),
  identity: ({ roles }) => createListValidator(isString)(roles),
  nodes: ({ nodes }) => createListValidator((node) => isString(node?.node_id))(nodes),
  overlap: ({ counts }) => createListValidator(createListValidator(isCount))(counts),
  ranges: ({ ranges }) => createListValidator((range) => isString(range?.range_id))(ranges),
  tags: ({ tags, next_tag }) => isTagList(tags) && (next_tag === null || isString(next_tag)),
  "tags/save": ({ count }) => isCount(count),
};

/**
 * @param {string} target the path after `v1/`, with or without a query string
 * @param {unknown} body
 */
export function isWellFormedResponse(target, body) {
  return body !== null && VALIDATORS_BY_PATH[target.split("?")[0]](body);
}

/**
 * @param {number} status the response's HTTP status
 * @param {any} body
 */
export function isWellFormedProblem(status, body) {
  return status >= 400 && body?.status === status && isString(body.code) && isString(body.detail);
}
