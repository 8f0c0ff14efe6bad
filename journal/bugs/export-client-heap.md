# An export of sparse IDs exhausted the client heap

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** A text export of 6 million hashed IDs in one range needed more than 1 GiB of heap.

**Cause.** Each attempt buffered a whole range twice, and its bitmap then took about 200 bytes per isolated ID.

**Fix.** A part above 2 MiB goes to a temporary file, and is decoded 64 buckets or 1 MiB of text at a time. Cutting a range into several requests would have
given up one version per range. Decoding from the socket would have given up retries once IDs are passed on.

**Cost.** Temporary space for the large parts in flight. `forEachBitmap` passes several bitmaps for such a part.

**Tests.** `ExportTest.decodesALargeSparsePartInPieces`; `readsALargeTextPartByWholeLines` covers the block boundaries.
