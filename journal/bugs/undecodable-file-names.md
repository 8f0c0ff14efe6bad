# Files whose names were not UTF-8 merged into one tag

**Found by** an independent tester (a model), area `clients`.

**How it showed.** Nine Roaring files with CP1251 names became three tags of U+FFFD characters, with exit status 0.

**Cause.** The JVM substitutes U+FFFD for undecodable bytes of a directory entry. A node refuses that character in a query string, but small bitmaps travel in a bundle.

**Fix.** While it lists the files, and so before anything loads, `orthant import` refuses such a name if it would name a tag. Other files may have any name.

**Test.** `refusesAnUndecodableFileNameOnlyIfItNamesATag` in `SourceListTest`.

**Cost.** A name that really contains U+FFFD is refused too, as it was outside a bundle.
