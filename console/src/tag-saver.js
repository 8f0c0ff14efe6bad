// Sends saves, and keeps track of attempts whose outcome is unknown.

import { ApiError, postJson } from "./api.js";
import { mayReadTag } from "./syntax.js";

/** A save rewrites the tag in every range, which takes longer than a count. */
const SAVE_TIMEOUT_MILLIS = 60_000;

/** Saves one tag. It is a producer of its own, so a new sequence fences the earlier attempts for that tag only. */
export class TagSaver {
  #tag;
  #producerId = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  #sequence = 0;
  /** The expression of a save that must not apply twice, while its outcome is unknown. @type {string | null} */
  #repeatableExpression = null;
  #hasUnknownOutcome = false;

  /** @param {string} tag in its normal form */
  constructor(tag) {
    this.#tag = tag;
  }

  /** Whether an attempt since the last success may have applied, or may still apply. */
  get hasUnknownOutcome() {
    return this.#hasUnknownOutcome;
  }

  /** Makes the next attempt a new request, even if it has the same expression. */
  startNewSave() {
    this.#repeatableExpression = null;
  }

  /**
   * A node acknowledges a repeated sequence without saving again, even if the tag has changed since. So an attempt
   * repeats the sequence only if a second application would give other members, and then returns `isRepetition`.
   * @param {string} expression
   * @param {boolean} ifAbsent
   * @returns {Promise<{ count: number, isRepetition: boolean }>}
   */
  async saveTag(expression, ifAbsent) {
    const isRepetition = expression === this.#repeatableExpression;
    if (!isRepetition) {
      this.#sequence++;
      this.#repeatableExpression = null;
    }
    try {
      const { count } = await postJson("tags/save", {
        tag: this.#tag,
        expression,
        if_absent: ifAbsent,
        producer_id: this.#producerId,
        sequence: this.#sequence,
        timeout_ms: SAVE_TIMEOUT_MILLIS,
      });
      this.#repeatableExpression = null;
      this.#hasUnknownOutcome = false;
      return { count, isRepetition };
    } catch (error) {
      if (!(error instanceof ApiError && error.isRefusal)) {
        this.#hasUnknownOutcome = true;
        this.#repeatableExpression = mayReadTag(expression, this.#tag) ? expression : null;
      } else if (error.code === "conflict" && !ifAbsent) {
        // The sequence is used up. With `ifAbsent`, the tag that exists may be the result of an earlier attempt.
        this.#repeatableExpression = null;
      }
      throw error;
    }
  }
}
