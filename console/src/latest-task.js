/** A healthy cluster answers well within this time. */
const STALL_MILLIS = 2000;

/**
 * Runs one task at a time and aborts the previous one, so that a late response never replaces a newer result. No task
 * starts while the page is hidden.
 */
export class LatestTask {
  #controller = new AbortController();
  #handleStall;

  /** @param {() => void} [handleStall] called if a task has not ended `STALL_MILLIS` after it was due */
  constructor(handleStall = () => {}) {
    this.#handleStall = handleStall;
  }

  /**
   * @param {number} delayMillis a task that is replaced within this time never starts
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(error: unknown) => void} handleError
   */
  schedule(delayMillis, task, handleError) {
    this.cancel();
    const { signal } = this.#controller;
    const stallTimer = setTimeout(this.#handleStall, delayMillis + STALL_MILLIS);
    const startTask = () => {
      if (document.hidden) {
        document.addEventListener("visibilitychange", startTask, { once: true, signal });
        return;
      }
      task(signal)
        .catch((error) => signal.aborted || handleError(error))
        .finally(() => clearTimeout(stallTimer));
    };
    const startTimer = setTimeout(startTask, delayMillis);
    signal.addEventListener("abort", () => {
      clearTimeout(startTimer);
      clearTimeout(stallTimer);
    });
  }

  cancel() {
    this.#controller.abort();
    this.#controller = new AbortController();
  }
}
