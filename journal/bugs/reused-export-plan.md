# An export that was read again omitted users

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** The second `toBitmap()` of one Java `Export` had a later user of an old range, but not an earlier user of a new one.

**Cause.** A plan lists only the ranges that have users, and every read used the first plan.

**Fix.** A plan serves one read. The command line also warns of the unknown tags of the last plan, if they differ from the first.

**Cost.** One query per further read.

**Test.** `ExportTest.plansAgainForEachRead`.
