# Python's third export attempt read a dropped tag as empty

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** `buyers AND NOT opted_out` exported every buyer, without a warning, when `opted_out` was dropped just before the third attempt.

**Cause.** Parts allow unknown tags, because the plan has checked them and its version pins them. The single stream has no version, but used the same flag.

**Fix.** The stream has the caller's `allow_unknown_tags`. It costs nothing.

**Test.** `test_single_stream_refuses_a_dropped_tag`.
