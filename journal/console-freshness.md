# The console shows nothing outdated as current

## Problem

Each of these was reproduced in Chromium against 0.1.0; twelve browser tests fail there. A paused node left the old count
labelled "exact". Charts stayed beside a new count. Panels and the user's roles never recovered from an outage at load.
A second click or Enter confirmed the replacement of a tag, and Cancel closed the dialog of a save that went on.
The first three share a cause: each part loaded once, and only a response could change what it showed.

## Decisions

| Question | Chosen | Rejected without building it |
|---|---|---|
| A node that never answers | `LatestTask` reports a task that is 2 s overdue, for every view. JSON requests end 4 s after the node's own timeout | Only a request timeout: it must exceed the node's 5 s, so the warning would come after up to 12 s |
| Charts after a change | `Panel` retries, refreshes and dims by itself. A changed count invalidates it; delays are multiples of the last load's duration | Reloading with each count: under a stream of updates, each open page would run a full breakdown every 3 s. Reloading only on a changed count: it misses a new audience of the same size |
| Confirming a replacement | A separate button on the other side of the dialog, which is not the form's default | Ignoring input for some milliseconds: a held key or a slow second click outlasts any delay |
| Cancelling a save | Disabled once the request is sent | Aborting the request: the cluster may still apply it |
| Search inside names | The page filters one listing of up to 100,000 tags, and says if there are more | A `contains` field: it changes the format between nodes and every client, for one text box |
| Long names | They wrap | An ellipsis in the middle: names can differ there too |

## Measurements

One run each, on three local nodes and a busy 32-core machine.

| Event | Time until the page shows it |
|---|---|
| SIGSTOP of the serving node | 4.3 s for the warning, 11.0 s for the error |
| SIGKILL of two nodes | 2.3 s |
| A search among 60,000 tags of one user each | 0.39 s, with a listing of 2.6 MB |

The search was not timed on a large cluster.

## Wrong guess

The first request timeout also covered the headers of an export. A Roaring export reads a summary of all ranges before its
first byte, and `timeout_ms` applies to each range, so a large export could have failed while healthy. Exports have no
timeout in the page; they can be cancelled.
