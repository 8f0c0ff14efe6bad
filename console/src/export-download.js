// Receives an export, and notices a node that has stopped answering.

import { ApiError, getJson, sendRequest } from "./api.js";
import { formatBytes } from "./format.js";
import { LatestTask } from "./latest-task.js";

/** The last bytes of a complete export. Behind an HTTP/1.0 proxy, nothing else reveals a truncation. */
const END_MARKER = "\tend of export\n";

const PROBE_DELAY_MILLIS = 2000;

/**
 * Returns the complete export. A healthy node may delay its bytes for any time, so a silence ends the export only if the
 * node fails to answer another request too.
 * @param {string} expression
 * @param {string} format
 * @param {(text: string) => void} showProgress
 * @param {AbortSignal} signal
 */
export async function receiveExport(expression, format, showProgress, signal) {
  const outage = new AbortController();
  const probe = new LatestTask();
  const probeNode = async (/** @type {AbortSignal} */ probeSignal) => {
    showProgress("Waiting for the node, which is busy or unreachable…");
    await getJson("identity", {}, probeSignal);
    scheduleProbe();
  };
  const scheduleProbe = () =>
    probe.schedule(PROBE_DELAY_MILLIS, probeNode, (error) =>
      error instanceof ApiError && error.code === "transport" ? outage.abort(error) : scheduleProbe(),
    );
  let byteCount = 0;
  const progress = new TransformStream({
    transform(chunk, controller) {
      byteCount += chunk.length;
      showProgress(`Received ${formatBytes(byteCount)}`);
      scheduleProbe();
      controller.enqueue(chunk);
    },
  });
  showProgress("Starting…");
  scheduleProbe();
  try {
    const request = { expression, format, end_marker: true };
    const response = await sendRequest("export", request, AbortSignal.any([signal, outage.signal]));
    const blob = await new Response(response.body?.pipeThrough(progress)).blob().catch(() => new Blob());
    if ((await blob.slice(-END_MARKER.length).text()) !== END_MARKER) {
      outage.signal.throwIfAborted();
      throw new Error("The export failed midway, and nothing was saved. Try again, or use orthant export.");
    }
    // Without a type, a browser may sniff string IDs as markup.
    return blob.slice(0, -END_MARKER.length, format === "text" ? "text/plain" : "application/octet-stream");
  } finally {
    probe.cancel();
  }
}
