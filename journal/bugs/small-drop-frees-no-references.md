# A small drop freed no tag references

The limit on references is gone: [sparse-storage-format.md](../sparse-storage-format.md) supersedes this fix.

**Found by** an independent tester (a model), area `operator`, in [the limit of tags times ranges](tags-times-ranges.md).

**How it showed.** At that limit, a save still got 413 "drop tags" after a drop of 300 tags, also after a restart.

**Cause.** A range purges dropped keys only once it has 1,024. The budget of names exempted the smaller remainder, and that of references did not.

**Fix.** `TagNameUsage.getReferenceBytes` exempts it too. Purging after every drop would copy the key array of each range.

**Cost.** Up to 5 KB per range are not charged.

**Test.** `TagNameUsageTest`.
