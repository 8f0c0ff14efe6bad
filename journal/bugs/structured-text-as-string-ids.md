# Indented JSON, HTML and printed tables loaded as string IDs

**Found by** an independent tester (a model), area `clients`.

**How it showed.** `delete-users --file` on the output of `json.dump(ids, indent=2)`, or of pandas' `to_html` or `to_string`, reported a deletion and deleted nobody.
`import --replace` made `[` and `</table>` members.

**Cause.** Almost any line is a valid string ID, and the check knew a few spellings in the first three lines, such as `{"` at a line's start.

**Fix.** `StructuredText` recognizes kinds of structure: containers, markup, item lists, table borders, a column of row numbers, and `user_id` as a word. `StringLayoutCheck` also
refuses a header whose names are separated by spaces. Each rule needs more than one bracket or space, so `{550e8400-...}`, `<ann@example.org>` and `Guest User` still load.
A JSON parser was considered and not used: it misses the literals of Python and NumPy, and accepts a list of IDs such as `[1]` and `[2]`.

**Tests.** `refusesStructuredTextAsAListOfIds` in `StringImportTest` failed in all 32 cases before. `readsIdsWithSpacesAndBrackets` passed before and after.

**Cost.** A list whose first IDs really have these forms needs the header `user_id`. A table with single spaces and no recognizable header cannot be told from IDs with spaces, and still loads.
