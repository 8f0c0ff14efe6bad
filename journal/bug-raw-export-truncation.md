# A raw export can look complete behind an HTTP/1.0 proxy

**Found by:** Recorded in [export-end-marker.md](export-end-marker.md).

**Symptom.** A text export without `end_marker` that fails midway ends like a complete one, if a proxy speaks HTTP/1.1 to the node and HTTP/1.0 to the client.
With a small proxy of that kind and a node that was killed midway, a client got status 200 and 4,608 of 4,000,000 IDs, ending in a whole line.

**Cause.** On that connection only its closing ends the body.

**Fix, in part.** RFC 9110 requires a proxy to name in `Via` the protocol in which it received the request. A node now refuses a text export
without `end_marker` if an entry names 1.0, as it refuses a direct HTTP/1.0 request.

**What remains.** A proxy that omits `Via`, or downgrades only its response, sends the same request as a direct client, so the node cannot refuse it.
The body cannot help: its format is fixed, and a cut after a line is byte for byte the complete export of a smaller audience. Only a header can,
and the only one that existing clients check is `Content-Length`. The node would have to write the whole export to disk before its first byte,
up to gigabytes for each export in progress, and a proxy that streams may drop that header too. That was not built.

**Cost.** A program behind a proxy that names 1.0 must set `end_marker`.

**Tests.** `ProxiedExportTest.needsTheEndMarkerIfAProxyNamesHttp10`; `truncationIsDetectableBehindAProxyWithoutVia` is expected to fail.
