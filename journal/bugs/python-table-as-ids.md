# Python read a DataFrame as its column labels

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** `delete_users(frame)` deleted user 0 instead of the frame's users. A NumPy mask added the users 0 and 1, and `drop_tags([tag("a")])` dropped nothing.

**Cause.** Any iterable was accepted, NumPy's boolean is no `bool`, and an expression became a name with its quotes.

**Fix.** All three raise `TypeError`. Taking the only column of a frame would guess, since a header may have been read as a row or the reverse.

**Test.** `test_refuses_tables_masks_and_expressions_as_lists`.
