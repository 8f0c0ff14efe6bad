# Results that are damaged on their way

## Truncated exports

**Problem.** A proxy that answers in HTTP/1.0 removes the chunks, so a text export that failed midway looked complete. The node refused such requests if their `Via` header said so,
but not every proxy sends it.

| Option | Verdict |
|---|---|
| The end marker by default | Every program that reads the IDs would get a last line that is none |
| A trailer, or the count in a header | The proxy drops the first, and no client checks the second |
| Write the export to a file first | Disk for each stream |
| Count times digits | Wrong across a power of ten, and for strings |
| **Measure the pinned versions first, and send `Content-Length`** | Proxies pass it on, and most clients check it. The Roaring encoder already read such a summary. The `Via` pattern and the refusal of HTTP/1.0 go |

After a failover, a range is read at a newer version, whose text may be longer. The response would then reach its length in the middle of the IDs, and look complete.
So the stream fails before it exceeds the length, and the last block waits for the stream's end.

I had assumed that every client checks the length. [The earlier attempt](bugs/raw-export-truncation.md) had found that Python's `urllib` does not in a loop of `read(65536)`, where it did notice a missing chunk.
So the socket has `SO_LINGER` 0 until the last byte is written, and closes without TLS's `close_notify`. An abort and a crash then both arrive as a reset.
Without TLS, Python 3.11 then raises even in an iteration over lines. With TLS, Java reports the reset, but Python's loop still ended without an error, presumably because its `ssl` module takes
a reset for the end of the stream. So with TLS, an aborting node writes a record that cannot be decrypted, and closes without a reset, which would discard it. A fatal alert would be
cleaner, but `SSLEngine` cannot send one on request. A crash over TLS stays invisible to that client. Chunks for all TLS connections would show it, but would hide every truncation behind an HTTP/1.0 proxy again.
A proxy that drops the header, as nginx does with a body filter, still hides a truncation from an HTTP/1.0 client.

One node, `curl`, three alternating runs after a first, at a load average of 60:

| Audience | Request | First byte, s | Total, s |
|---|---|---|---|
| 20 million integers | With the marker | 0.03, 0.02, 0.02 | 0.91, 1.29, 1.31 |
| | With a length | 0.08, 0.11, 0.09 | 0.97, 1.01, 1.19 |
| 2 million UUIDs | With the marker | 0.02, 0.03, 0.04 | 2.73, 2.56, 2.24 |
| | With a length | 2.30, 2.21, 1.99 | 4.88, 4.60, 4.11 |

Selecting string IDs is nearly all of their export, and it now happens twice. So a request with `end_marker` skips the measurement, and the clients, the command line and the console are as fast as before.
Summing the lengths of the rows' texts without sorting them, in all ranges at once, would remove most of the cost; it is not built.

After `kill -9` of the node during an export, `curl --http1.0` exited with 18: "transfer closed with 154147819 bytes remaining to read".

## Large IDs

Paging `/v1/users` in Node over 40 IDs near 2^60 gave 30 values, 6 of them distinct, and no error. `ids_as_strings` prevented that, but was off by default.

Strings for all IDs would break every program, including those whose IDs are small. So only IDs from 2^53 on are strings, as RFC 7493 recommends. An explicit `false` gives numbers throughout,
which is the whole upgrade for a program with exact integers, and lets the clients tell a large integer from a string ID.
