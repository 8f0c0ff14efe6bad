# Uploads that stalled early blocked other imports

What this leaves open is superseded by [memory pools](../memory-pools.md).

Recorded as a limit in [stalled-uploads.md](../stalled-uploads.md), and [shown on a real node](../recorded-stalls.md#stalled-uploads) by a developer (a model).

**How it showed.** Four imports stalled after 200 kB. An import of 1.04 GiB on a heap of 512 MiB then got 429, and so did any import on a heap of 192 MiB.

**Cause.** A body that fits no temporary file needs a stream permit, and any body of 64 KiB could take the last one. With one run permit, that was also the only permit.

**Fix.** All run permits but one can now stream. At least one of those is reserved for bodies that have delivered 64 MiB, or that fit no file. Below 384 MiB of heap it is the only one, so each body
starts in a file. The number of running imports, and so their heap, is the same. An import holds back its first 64 MiB in any case, so nothing is applied later than it would be after an instant upload.

**Cost.** Below 384 MiB of heap, the first 64 MiB of a body above 64 KiB pass through the disk. They are parsed, and an error in them is reported, only once they have arrived.
On larger heaps, bodies that arrive can hold all permits but one instead of half, so complete bodies may have to take turns.

## What remains

Uploads that stall after 64 MiB, or with under 2 GiB of free disk, still hold their permits for 5 minutes. Enough of them block the bodies that fit no file, and one blocks every import on a heap below 256 MiB.
A stalled import keeps its reader's state on the heap, so a bounded heap holds a bounded number. That leaves these ways, of which none is safe:

| Way | Why not |
|---|---|
| End a silent upload when another import waits | After 64 MiB it is partly applied, and a pipe cannot be repeated. The waiting import has applied nothing |
| Release the permit during a read, or charge it to the unused buffers of uploads | Raises the real use of the heap, and only moves the threshold |
| Copy each body to a file, and restart a stalled import from it | Needs unbounded disk, which is the missing resource in both cases, and would apply batches twice |
| Write the reader's state to disk | Needs disk too, and the state of the JDK's gzip reader cannot be saved |

`ImportAdmissionTest.importRunsBesideStalledUploadsThatFitNoFile` shows it, and is expected to fail.

## Tests

Four tests of `ImportAdmissionTest` failed without the fix. `importRunsBesideAStalledUploadOnASmallHeap` had used a complete body that is never closed in place of a stalled one. That is a running import, which
rightly holds the only permit, so the test now uses a body whose read does not end. On a real node both imports above got 429 before the fix and 200 after it, and the four stalled uploads then completed.
