# A cell that stands for no ID, or wraps one, became a user

**Found by:** The review of the known bugs, without a script.

**Symptom.** With string IDs, `undefined` and `="00123"` were users. A deletion of such a cell missed the real user.

**Cause.** Only the markers that no tag may have were refused. The check of shapes sees neither a column in which all IDs are wrapped, nor a deletion.

**Fix.** `CellCheck` refuses the exact words that programs print for a missing value, and IDs in the syntax of a formula or a literal. Quotes state that the text is the ID, as for `NULL`, and a CSV export writes them.
A cell that contains `"` must be quoted anyway, so only `format=ids` takes it. Unwrapping was rejected: `="1"` is a valid ID, and its export would silently load as another user.

**Not fixed.** A writer that quotes every field, and Parquet, pass such text unless the IDs have a shape.

**Cost.** Two comparisons of characters per ID. The CSV export of an ID such as `="1"` must be imported as text instead.

**Test.** `CellReadingsTest`.
