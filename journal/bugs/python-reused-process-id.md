# Python lost updates after a process ID was reused

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** Forked workers that got the process ID of an ancestor had their acknowledged updates discarded as duplicates.

**Cause.** Producer pools and idle connections were keyed by process ID, and a child inherits the entries of all its ancestors.

**Fix.** The key also has the fork depth, which a fork hook counts and which no ancestor shares. The process ID stays in it for forks in
C code, which can skip the hooks. It costs nothing.

**Test.** `test_child_with_the_process_id_of_its_parent_has_its_own_producers`.
