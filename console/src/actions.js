// Saving, exporting and sharing an audience.

import { ApiError, listTags, postJson, sendRequest } from "./api.js";
import { FormDialog } from "./dialog.js";
import { createElement, describeError, getElement, showNotification } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** A save rewrites the tag in every range, which takes longer than a count. */
const SAVE_TIMEOUT_MILLIS = 60_000;

/** The browser reads the blob after the click has returned. */
const DOWNLOAD_URL_LIFETIME_MILLIS = 60_000;

/** The last bytes of a complete export. Behind an HTTP/1.0 proxy, nothing else reveals a truncation. */
const END_MARKER = "\tend of export\n";

/**
 * @param {() => string} getExpression
 * @param {() => void} handleSave
 */
export function connectSaveButton(getExpression, handleSave) {
  const input = getElement("save-tag", HTMLInputElement);
  // A button of its own, away from Save and not the form's default, so that no repeated click or key confirms.
  const replaceButton = getElement("save-replace", HTMLButtonElement);
  // A retry repeats its sequence, so that a save whose expression reads the saved tag applies once in each range.
  const producerId = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  let sequence = 0;
  let unfinishedSave = "";
  const hideQuestion = () => {
    replaceButton.hidden = true;
    dialog.showMessage("", false);
  };
  /** @param {string} reason */
  const showQuestion = (reason) => {
    replaceButton.hidden = false;
    dialog.showMessage(`${reason} Replace them, or enter another name.`, true);
  };
  const dialog = new FormDialog("save-dialog", async (signal, submitter) => {
    const tag = input.value.trim().normalize("NFC");
    const [existing] = (await listTags({ prefix: tag }, 1, signal)).tags;
    // The node matches the prefix in its normal form, which has plain spaces for no-break spaces.
    if (existing?.tag.length === tag.length && submitter !== replaceButton) {
      showQuestion(`This tag exists, with ${formatCount(existing.count)} users.`);
      return false;
    }
    const save = { tag, expression: getExpression() };
    if (JSON.stringify(save) !== unfinishedSave) {
      unfinishedSave = JSON.stringify(save);
      sequence++;
    }
    dialog.disableCancellation();
    dialog.showMessage("Saving… This cannot be cancelled.", false);
    const response = await postJson("tags/save", {
      ...save,
      if_absent: submitter !== replaceButton,
      producer_id: producerId,
      sequence,
      timeout_ms: SAVE_TIMEOUT_MILLIS,
    }).catch((error) => {
      if (error instanceof ApiError && error.code === "conflict") {
        return null;
      }
      throw error instanceof ApiError && error.isRefusal
        ? error
        : new Error(`${describeError(error)}\nThe save may have taken effect. Repeating it here is safe.`);
    });
    unfinishedSave = "";
    if (response === null) {
      showQuestion("Another client has just saved users as this tag.");
      return false;
    }
    showNotification(`Saved ${formatCount(response.count)} users as ${tag}`);
    handleSave();
    return true;
  });
  input.addEventListener("input", hideQuestion);
  getElement("save", HTMLButtonElement).addEventListener("click", () => {
    unfinishedSave = "";
    hideQuestion();
    dialog.open();
  });
}

/** @param {() => string} getExpression */
export function connectExportButton(getExpression) {
  const dialog = new FormDialog("export-dialog", async (signal) => {
    const format = getElement("export-format", HTMLSelectElement).value;
    dialog.showMessage("Starting…", false);
    const response = await sendRequest("export", { expression: getExpression(), format, end_marker: true }, signal);
    let byteCount = 0;
    const progress = new TransformStream({
      transform(chunk, controller) {
        byteCount += chunk.length;
        dialog.showMessage(`Received ${formatBytes(byteCount)}`, false);
        controller.enqueue(chunk);
      },
    });
    const blob = await new Response(response.body?.pipeThrough(progress)).blob().catch(() => new Blob());
    if ((await blob.slice(-END_MARKER.length).text()) !== END_MARKER) {
      throw new Error("The export failed midway, and nothing was saved. Try again, or use orthant export.");
    }
    const href = URL.createObjectURL(blob.slice(0, -END_MARKER.length));
    createElement("a", { href, download: format === "text" ? "audience.txt" : "audience.roaring64" }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_URL_LIFETIME_MILLIS);
    return true;
  });
  getElement("export", HTMLButtonElement).addEventListener("click", () => dialog.open());
}

export function connectLinkButton() {
  getElement("copy-link", HTMLButtonElement).addEventListener("click", async () => {
    try {
      await navigator.clipboard.writeText(location.href);
      showNotification("Link copied");
    } catch {
      showNotification("The browser refused the clipboard. The address bar holds the link.");
    }
  });
}
