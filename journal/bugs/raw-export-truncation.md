Superseded by [export-length.md](../export-length.md).

# A raw export can look complete behind an HTTP/1.0 proxy

**Found by:** Recorded in [export-end-marker.md](../export-end-marker.md).

**Symptom.** A text export without `end_marker` that fails midway ends like a complete one, if a proxy speaks HTTP/1.1 to the node and HTTP/1.0 to the client.
With a small proxy of that kind and a node that was killed midway, a client got status 200 and 4,608 of 4,000,000 IDs, ending in a whole line.

**Cause.** On that connection only its closing ends the body.

**Fix, in part.** RFC 9110 requires a proxy to name in `Via` the protocol in which it received the request. A node now refuses a text export
without `end_marker` if an entry names 1.0, as it refuses a direct HTTP/1.0 request.

**What remains, and why no node can fix it.** Take a proxy that omits `Via` and ends its responses by closing the connection. Let A be the export of users 1 and 70000, whose node is killed after the first line,
and B the complete export of user 1.

1. The proxy's request equals that of a direct client, which must be served. So both get status 200.
2. Programs that follow the released docs read each line as an ID, so B's body is exactly `1\n`. That is also what A has sent.
3. A killed node sends nothing more, and the proxy removes the framing. So the two differ at most in a header, and existing programs check none but `Content-Length`, which belongs to the framing.

The client therefore cannot tell A from B. Only a change of the client can, and that is `end_marker`. Requiring it would break every program that exports directly, and protect none until it also checks the marker.

**Failed attempt.** `Content-Length` instead of chunks would help behind proxies that keep it. A mock that sent 2 of 8 bytes and closed gave these results, with nginx 1.22 and Python 3.11:

| Client | Chunks | `Content-Length` |
|---|---|---|
| curl, direct | error | error |
| curl in HTTP/1.0, through nginx | **complete** | error |
| The same, with a body filter (`ssi on`) | **complete** | **complete** |
| Python's `urllib`, direct, `read(65536)` in a loop | error | **complete** |
| The same, iterating over lines | **complete** | **complete** |

So it leaves the bug behind some proxies, and brings it to direct clients that detect a truncation today. The node would also have to read the whole audience before its first byte. It was not built.

**Cost.** A program behind a proxy that names 1.0 must set `end_marker`.

**Tests.** `ProxiedExportTest.needsTheEndMarkerIfAProxyNamesHttp10`; `truncationIsDetectableBehindAProxyWithoutVia` is expected to fail.
