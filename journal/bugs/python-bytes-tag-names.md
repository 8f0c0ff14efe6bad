# Python's `drop_tags` ignored a name given as bytes

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** `import_file(tag=b"v4")` wrote `v4`, but `drop_tags([b"v4"])` dropped nothing and raised no error.

**Cause.** Only URL parameters were decoded. Lists went through `str()`, which gives `b'v4'`, and bytes in place of a list gave one number per byte.

**Fix.** `convert_to_text` decodes bytes as UTF-8 for all its callers. Bytes in place of a list of tags or expressions raise `TypeError`, as a string does.

**Test.** `test_bytes_are_decoded_like_the_tag_of_an_import`, which failed before.

**Cost.** None known.
