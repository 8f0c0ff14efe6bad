# Small invalid inputs were partly loaded

Found by two independent testers (models), areas `imports` and `limits`, on real processes.

## How it showed

A gzip file of 459 KB with one flipped bit loaded 95,000 users, one of them invented, and the error did not say so. A refused bundle of string IDs of 2.5 MB left 60 tags.

## Cause

A node holds back the first 64 MiB. The command decompresses before it sends, and a checksum comes last. For a bundle of string IDs the node counted the expanded size.

## Fix

The command reads a compressed file or zip entry to its end before it sends it. Of a compressed pipe it verifies up to 64 MiB, as a node would. A node receives a string bundle of up to 64 MiB
into a file, and validates it in a pass that expands nothing. Read errors and transport errors now say what may be imported, and "nothing was imported" is reworded if another input or an earlier attempt may have loaded.

## Other options and wrong guesses

Sending gzip as stored would leave zstd and zip, protect only 64 MiB, and refuse files that expand past the 1 GiB stage. Holding a bundle's expanded batches has that limit too.
Copying a whole pipe to disk could fill the temporary directory with input that loads today.

## Cost

A compressed file is decompressed twice, except in a replace, which is atomic. A compressed pipe takes up to 128 MiB of the command's heap for a moment. A string bundle is written to the node's disk once, and needs 512 MiB free there. None of this was timed.

## Tests

`ImportArrivalTest.damagedGzipThatExpandsPast64MibImportsNothing` and `invalidStringBundleThatExpandsPast64MibImportsNothing`. Both failed before the fix.
