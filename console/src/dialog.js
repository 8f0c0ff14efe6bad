import { describeError, getElement } from "./dom.js";

/** A modal form that stays open, showing progress or an error, until its action has succeeded. */
export class FormDialog {
  #dialog;
  #form;
  #message;
  #controller = new AbortController();
  #isRunning = false;

  /**
   * @param {string} id
   * @param {(signal: AbortSignal) => Promise<boolean>} runAction returns whether to close; closing aborts `signal`
   */
  constructor(id, runAction) {
    this.#dialog = getElement(id, HTMLDialogElement);
    this.#form = /** @type {HTMLFormElement} */ (this.#dialog.querySelector("form"));
    this.#message = /** @type {HTMLElement} */ (this.#dialog.querySelector(".message"));
    this.#dialog.addEventListener("close", () => this.#dialog.open || this.#controller.abort());
    this.#form.addEventListener("reset", () => this.#dialog.close());
    this.#form.addEventListener("submit", async (event) => {
      event.preventDefault();
      if (this.#isRunning) {
        return;
      }
      this.#isRunning = true;
      const { signal } = this.#controller;
      try {
        if (await runAction(signal)) {
          this.#form.reset();
        }
      } catch (error) {
        this.showMessage(signal.aborted ? "" : describeError(error), true);
      } finally {
        this.#isRunning = false;
      }
    });
  }

  open() {
    if (!this.#dialog.open) {
      this.#controller = new AbortController();
      this.showMessage("", false);
      this.#dialog.showModal();
    }
  }

  /**
   * @param {string} text
   * @param {boolean} isError
   */
  showMessage(text, isError) {
    this.#message.textContent = text;
    this.#message.classList.toggle("error", isError);
  }
}
