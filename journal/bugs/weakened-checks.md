# Checks that could hide a wrong answer

Found by an independent tester (a model), area `review`, in the history of the tests.

| Check | Weakness | Now |
|---|---|---|
| Promise check, counts in a restore | 0 always passed, even after a count had seen the data | 0 fails once any earlier count has seen it |
| `BackupTest` | Any error counted as 0, and 0 passed | The same rule; an error must be retryable, and one count must see the data |
| Promise check, export parts | None was fetched from a paused node | All clients use the node again for the last seconds of its pause |
| Replacement of the bootstrap token | The test was deleted with an API change | `BootstrapTokenTest` |

For the export parts I first let one reader wait for the paused node. The pause outlasts the socket timeout, and raising that would have hidden hangs.
