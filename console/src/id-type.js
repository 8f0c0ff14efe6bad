// Adapts the page to the cluster's ID type.

import { getJson } from "./api.js";
import { LatestTask } from "./latest-task.js";

const RETRY_MILLIS = 2000;

const task = new LatestTask(() => {});
let idType = "integer";

/** Range bounds then are positions, not user IDs. */
export function hasStringIds() {
  return idType === "string";
}

/** Retries until it succeeds, since a node knows the type only once its cluster is founded. */
export function loadIdType(delayMillis = 0) {
  task.schedule(
    delayMillis,
    async (signal) => {
      idType = (await getJson("cluster", {}, signal)).id_type;
      if (hasStringIds()) {
        document.querySelector("#export-format [value=roaring64]")?.remove();
      }
    },
    () => loadIdType(RETRY_MILLIS),
  );
}

export function cancelIdTypeLoad() {
  task.cancel();
}
