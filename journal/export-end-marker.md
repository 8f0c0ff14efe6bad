# Detecting a truncated export

## Problem

A failed export ended without its last HTTP chunk. A proxy that answers in HTTP/1.0 removes that framing. Against a mock of
such a proxy, the Python client of 0.1.0 returned `[1, 70]` for `[1, 70000]`: a wrong user, and no error. The console and
Java's `openExportStream` accepted truncated bodies too. Java's `export` and the command line did not, because they fetch
Roaring parts, which fail to deserialize when cut at any byte.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| An HTTP trailer | The same proxy removes it |
| A count or `Content-Length` in the headers | A text export pins each range only when it gets there, so the count is unknown at the start. Pinning all would hold every version for the whole transfer |
| An error line on failure | A killed node writes none |
| A last line by default | Breaks programs that read every line as an ID |
| A last line on request, `end_marker` | The clients and the console request it, check it and remove it |

The marker is the same for both formats, so a reader that only stores the bytes needs no Roaring parser. It starts with a
tab, which no line of IDs contains. The Python client fetches a truncated part again; the Java client throws.

A program that calls `/v1/export` without the field, behind such a proxy, still cannot tell, unless the node
[sees the proxy and refuses](bugs/raw-export-truncation.md).
