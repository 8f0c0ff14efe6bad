// Finds tags by any part of their names. The API selects only by prefix, so the page filters a listing of all tags.

import { listTags } from "./api.js";

/** @typedef {import("./api.js").TagPage} TagPage */

/** The API's largest page. */
export const MAX_SCANNED_TAG_COUNT = 100_000;

/** The keystrokes of one search share a listing. */
const LISTING_LIFETIME_MILLIS = 10_000;

export class TagSearch {
  /** @type {Promise<TagPage> | null} */
  #listing = null;
  #expiryMillis = 0;

  clearCache() {
    this.#listing = null;
  }

  /**
   * Returns the tags that start with `text`, and then those that contain it in any letter case.
   * @param {string} text
   * @param {number} limit
   * @param {AbortSignal} signal
   */
  async findTags(text, limit, signal) {
    const prefixed = await listTags({ prefix: text }, limit, signal);
    if (text === "" || prefixed.next_tag !== null) {
      return { tags: prefixed.tags, hasMore: prefixed.next_tag !== null, isScanPartial: false };
    }
    const listing = await this.#loadListing();
    const prefixedNames = new Set(prefixed.tags.map(({ tag }) => tag));
    const part = text.normalize("NFC").replace(/\s/g, " ").toLowerCase();
    const others = listing.tags.filter(({ tag }) => tag.toLowerCase().includes(part) && !prefixedNames.has(tag));
    const tags = [...prefixed.tags, ...others];
    return { tags: tags.slice(0, limit), hasMore: tags.length > limit, isScanPartial: listing.next_tag !== null };
  }

  #loadListing() {
    if (this.#listing === null || performance.now() >= this.#expiryMillis) {
      this.#expiryMillis = performance.now() + LISTING_LIFETIME_MILLIS;
      this.#listing = listTags({}, MAX_SCANNED_TAG_COUNT);
      this.#listing.catch(() => this.clearCache());
    }
    return this.#listing;
  }
}
