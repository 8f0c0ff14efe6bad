# An upload of unknown users created permanent ranges

An independent tester (a model), area `access`, found it.

**How it showed.** A token that cannot add users uploaded a Roaring file of 440 KB. It matched no user, and turned 1 range into 121. Ranges never merge.

**Cause.** Imports announced their dense regions to placement from the IDs in the input. Only the ranges know which of those users exist.

**Fix.** `DenseRegions` collects nothing if the scope allows no new users, for plain and for summed imports. Such an import writes only where users are already.

**Still open.** A replace splits a range whose share of the input exceeds 64 MiB or a twelfth of the heap, also if the users are unknown. That split bounds the log entry that switches
the tag, so it cannot just be skipped; it needs the matched size per range. `UnknownUserImportTest.replaceCreatesNoRange` is expected to fail.

**Cost.** The ranges that a large import of such a token fills split afterwards, by their size. That was not timed.

**Test.** `UnknownUserImportTest.additionCreatesNoRange`.
