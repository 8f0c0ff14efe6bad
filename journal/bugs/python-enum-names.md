# Python sent the name of an enum member instead of its value

**Found by** an independent tester (a model), area `clients`.

**How it showed.** With `class Tag(str, Enum)`, `add_users(Tag.BUYERS, ...)` wrote `buyers`, but `import_file(tag=Tag.BUYERS, replace=True)` succeeded, created `Tag.BUYERS`,
and left `buyers` unchanged. `drop_tags([Tag.EXPIRED])` dropped nothing.

**Cause.** `json.dumps` writes such a member's value, while `str()`, `urlencode` and f-strings write its name. The search found the same in every expression argument,
`Expression(text)`, `list_tags`, the tags of `get_breakdown`, and the format and columns of `import_file`. User IDs, numbers and `tag()` were right.
`import_file(tag=tag("a"))` also made the quotes a part of the name.

**Fix.** `convert_to_text` replaces `str()`. It gives the value of a `str` or `int` member, and refuses other members, as the JSON encoder does. A URL parameter refuses an expression.

**Tests.** `test_enum_arguments.py`; 17 of its 20 cases failed before.

**Cost.** None.
