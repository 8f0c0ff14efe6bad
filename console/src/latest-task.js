/** Runs one task at a time and aborts the previous one, so that a late response never replaces a newer result. */
export class LatestTask {
  #controller = new AbortController();

  /**
   * @param {number} delayMillis a task that is replaced within this time never starts
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(error: unknown) => void} handleError
   */
  schedule(delayMillis, task, handleError) {
    this.cancel();
    const { signal } = this.#controller;
    const timer = setTimeout(() => task(signal).catch((error) => signal.aborted || handleError(error)), delayMillis);
    signal.addEventListener("abort", () => clearTimeout(timer));
  }

  cancel() {
    this.#controller.abort();
    this.#controller = new AbortController();
  }
}
