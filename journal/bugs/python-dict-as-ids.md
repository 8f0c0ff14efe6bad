# Python read a dict as its keys

**Found by:** An independent tester (a model), by reading the code. A developer reproduced it.

**Symptom.** `delete_users({"a": False, "b": True})` deleted both users. `add_users` and `drop_tags` also ignored the values.

**Cause.** Any iterable was accepted. The [fix for DataFrames](python-table-as-ids.md) checked only the number of dimensions.

**Fix.** A `Mapping` raises `TypeError` before any request. Taking the keys with true values would guess, since the values may be the IDs.

**Cost.** A program that passes a dict for its keys must call `keys()`.

**Test.** `test_refuses_mappings_as_lists`.
