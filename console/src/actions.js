// Saving, exporting and sharing an audience.

import { ApiError, listTags } from "./api.js";
import { FormDialog } from "./dialog.js";
import { describeError, getElement, saveFile, showNotification } from "./dom.js";
import { receiveExport } from "./export-download.js";
import { formatCount } from "./format.js";
import { formatLink, writeAddressBar } from "./link-state.js";
import { parseTagName, quoteTag } from "./syntax.js";
import { TagSaver } from "./tag-saver.js";

/**
 * @param {() => string} getExpression
 * @param {() => void} handleSave
 */
export function connectSaveButton(getExpression, handleSave) {
  const input = getElement("save-tag", HTMLInputElement);
  // A button of its own, away from Save and not the form's default, so that no repeated click or key confirms.
  const replaceButton = getElement("save-replace", HTMLButtonElement);
  /** @type {Map<string, TagSaver>} */
  const saversByTag = new Map();
  let expression = "";
  const hideQuestion = () => {
    replaceButton.hidden = true;
    dialog.showMessage("", false);
  };
  /**
   * @param {string} reason
   * @param {TagSaver} saver
   */
  const showQuestion = (reason, saver) => {
    replaceButton.hidden = false;
    const origin = saver.hasUnknownOutcome ? " Your earlier attempt may have taken effect." : "";
    dialog.showMessage(`${reason}${origin} Replace them, or enter another name.`, true);
  };
  const dialog = new FormDialog("save-dialog", async (signal, submitter) => {
    const tag = parseTagName(input.value);
    const saver = saversByTag.get(tag) ?? new TagSaver(tag);
    saversByTag.set(tag, saver);
    const ifAbsent = submitter !== replaceButton;
    dialog.showMessage("Checking the name…", false);
    try {
      const [existing] = (await listTags({ prefix: tag }, 1, signal)).tags;
      if (existing?.tag === tag && ifAbsent) {
        showQuestion(`This tag exists, with ${formatCount(existing.count)} users.`, saver);
        return false;
      }
      dialog.disableCancellation();
      dialog.showMessage("Saving… This cannot be cancelled.", false);
      const { count, isRepetition } = await saver.saveTag(expression, ifAbsent);
      showNotification(
        isRepetition
          ? `The save was applied once. ${quoteTag(tag)} now has ${formatCount(count)} users, with any later changes by others`
          : `Saved ${formatCount(count)} users as ${quoteTag(tag)}`,
      );
    } catch (error) {
      if (ifAbsent && error instanceof ApiError && error.code === "conflict") {
        showQuestion("Users have just been saved as this tag.", saver);
        return false;
      }
      if (!saver.hasUnknownOutcome) {
        throw error;
      }
      // The clauses after the cause state the outcome of one attempt only.
      const isRefusal = error instanceof ApiError && error.isRefusal;
      const cause = isRefusal ? describeError(error) : describeError(error).split("; ")[0];
      throw new Error(`${cause}\nThe save may have taken effect. Repeating it here is safe.`);
    }
    handleSave();
    return true;
  });
  input.addEventListener("input", hideQuestion);
  getElement("save", HTMLButtonElement).addEventListener("click", () => {
    expression = getExpression();
    for (const saver of saversByTag.values()) {
      saver.startNewSave();
    }
    hideQuestion();
    dialog.open();
  });
  window.addEventListener("hashchange", () => dialog.cancel());
}

/** @param {() => string} getExpression */
export function connectExportButton(getExpression) {
  const dialog = new FormDialog("export-dialog", async (signal) => {
    const format = getElement("export-format", HTMLSelectElement).value;
    const blob = await receiveExport(getExpression(), format, (text) => dialog.showMessage(text, false), signal);
    saveFile(blob, format === "text" ? "audience.txt" : "audience.roaring64");
    return true;
  });
  getElement("export", HTMLButtonElement).addEventListener("click", () => dialog.open());
  window.addEventListener("hashchange", () => dialog.cancel());
}

export function connectLinkButton() {
  getElement("copy-link", HTMLButtonElement).addEventListener("click", async () => {
    writeAddressBar();
    try {
      await navigator.clipboard.writeText(formatLink());
      showNotification("Link copied");
    } catch {
      showNotification("The browser refused the clipboard. The address bar holds the link.");
    }
  });
}
