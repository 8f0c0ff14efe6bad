import { describeError, getElement } from "./dom.js";

/** A modal form that stays open, showing progress or an error, until its action has succeeded. */
export class FormDialog {
  #dialog;
  #form;
  #message;
  #controls;
  #runAction;
  #controller = new AbortController();
  #isCancellable = true;

  /**
   * @param {string} id
   * @param {(signal: AbortSignal, submitter: HTMLElement | null) => Promise<boolean>} runAction returns whether to
   *   close; cancelling aborts `signal`
   */
  constructor(id, runAction) {
    this.#runAction = runAction;
    this.#dialog = getElement(id, HTMLDialogElement);
    this.#form = /** @type {HTMLFormElement} */ (this.#dialog.querySelector("form"));
    this.#message = /** @type {HTMLElement} */ (this.#dialog.querySelector(".message"));
    this.#controls = /** @type {(HTMLButtonElement | HTMLInputElement | HTMLSelectElement)[]} */ ([
      ...this.#form.elements,
    ]);
    this.#dialog.addEventListener("cancel", (event) => {
      event.preventDefault();
      this.#cancelAction();
    });
    // Browsers close a dialog on a repeated Escape, even if the page prevents it.
    this.#dialog.addEventListener("close", () => this.#isCancellable || this.#dialog.showModal());
    this.#form.addEventListener("reset", () => this.#cancelAction());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submitForm(event.submitter);
    });
  }

  open() {
    if (!this.#dialog.open) {
      this.showMessage("", false);
      this.#dialog.showModal();
    }
  }

  /** Acts like the Cancel button. */
  cancel() {
    this.#cancelAction();
  }

  /** Keeps the dialog open until the running action ends. For a request that takes effect even if it is aborted. */
  disableCancellation() {
    this.#isCancellable = false;
    this.#updateControls(true);
  }

  /**
   * @param {string} text
   * @param {boolean} isError
   */
  showMessage(text, isError) {
    this.#message.textContent = text;
    this.#message.classList.toggle("error", isError);
  }

  #cancelAction() {
    if (this.#isCancellable) {
      this.#controller.abort();
      this.#dialog.close();
    }
  }

  /** @param {HTMLElement | null} submitter */
  async #submitForm(submitter) {
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    this.#updateControls(true);
    const shouldClose = await this.#runAction(signal, submitter).catch((error) => {
      this.showMessage(signal.aborted ? "" : describeError(error), true);
      return false;
    });
    this.#isCancellable = true;
    this.#updateControls(false);
    if (shouldClose) {
      this.#form.reset();
    } else {
      this.#controls[0].focus();
    }
  }

  /** @param {boolean} isRunning */
  #updateControls(isRunning) {
    for (const control of this.#controls) {
      control.disabled = control.type === "reset" ? !this.#isCancellable : isRunning;
    }
  }
}
