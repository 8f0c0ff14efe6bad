# The Python client hung after a fork

**Found by** an independent tester (a model), area `connectors`.

## How it showed

If a process forked while another thread used the client, the child's first call sometimes never returned.

## Cause

The child inherited the locks of the dispatcher, the retry budget or the cluster pin in the locked state.

## Fix

`ProcessLock` keeps one lock per process. None of 5,022 forks hung. It costs two `getpid` calls per use.

## Test

`test_child_process_does_not_wait_for_the_locks_of_its_parent`.
