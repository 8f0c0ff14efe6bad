# Beside saves, an export did not survive one node's failure

**Found by** an independent tester (a model) of the clients.

## How it showed

With one of three nodes killed, `orthant export` ended after 89,212 of 8 million IDs.

## Cause

After two outdated plans, the Java client read one stream without retries, and passed its IDs on at once.

## Fix

It fetches that stream like a part, as Python does, and integer IDs as a bitmap.

## Cost

The stream passes through the temporary directory. To bound that, a text stream of over 7 million IDs (256 MiB of UUIDs) is read as before.

## Tests

`ExportTest.streamAfterOutdatedPlansIsRepeatedIfItIsCut`.
