# The conversion of a tag of runs exhausted the heap

Found by an independent tester (a model), area `erasure-fixes`.

One tag of 0.1.0 with 12,000 half-filled chunks ended a node of 512 MiB at every start of the upgrade.

**Cause.** The conversion cut a tag into slices of 1 MiB of the old file. A run takes 4 bytes there and 8 KiB once it is read, so the whole tag was one slice.

**Fix.** A slice also ends after 1,024 chunks. It costs nothing.

**Test.** `Version1ConverterTest.cutsATagOfRunsIntoSlicesOfFewChunks`.
