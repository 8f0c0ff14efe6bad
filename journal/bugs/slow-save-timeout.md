# The clients could not run a save of more than 5 s

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** A save that takes 8 s through the API failed with `--timeout 60s`.

**Cause.** Every write attempt had a `timeout_ms` of at most 5,000, and a save that times out starts over.

**Fix.** An attempt of a save or drop gets the time that remains, rounded up to 5 s. With the whole write timeout in each attempt, a late retry would have
run on for 30 s after the call had failed. With the exact remainder, the last retry would report a bare timeout instead of the failed ranges.

**Cost.** With hedging off, a save whose entry node is cut off from its peers is not retried through another.

**Tests.** `CallOutcomeTest.givesASaveTheWholeWriteTimeout`, `test_gives_a_save_the_whole_write_timeout`.
