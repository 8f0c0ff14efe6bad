# Valid files were refused

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

Every file of fastparquet, an empty gzipped or Hive part, a table with only its `--id-column`, pandas' TSV with an index, and Orthant's own export of 559,903 buckets.

## Cause

| File | Cause |
|---|---|
| fastparquet | It appends 8 zero bytes to each data page, which Hardwood 1.1.0 takes for damage |
| Empty part | Only the stored size and Spark's names were checked |
| One column | The test for an ID that looks like a header ignored that the request named the column |
| TSV with an index | A comma was tried first, and read the header as one column |
| The export | Its bucket count equals the gzip signature |

## Fix

`PaddedParquet` copies the pages without the padding, and Hardwood still checks their exact size. Parts are tested after decompression, with the names of six engines. Separators that occur in the
header are tried first. A start that is valid as both gzip and Roaring is gzip only if it inflates.

## Other options and wrong guesses

Hardwood 1.1.0 is the latest release and has no option for the padding. The first copy worked for the reported file only. Generated files then showed a further spare byte after booleans that
fill their last byte, and a malformed empty list in the footer of a file without rows. With those, twelve files of up to 300,001 rows, in four codecs and with eight columns besides the ID, gave the same counts as PyArrow's.

The Roaring header alone cannot decide against gzip: Java writes a time of 0, so about one of its gzip streams in 65,536 has a cookie in the right place.

## Cost

`PaddedParquet` uses internal classes of Hardwood, so an upgrade of that may break its compilation. Such a file takes its uncompressed size in the temporary directory, and is not read in slices.

## Tests

`ImportArrivalTest.readsThePaddedPagesOfFastparquet` and `resultIsThatOfTheRowsInOrder`, `StringImportTest.readsATableWithOnlyTheNamedIdColumn`,
`ImportReadersTest.readsIdLists` and `readsABitmapWhoseBucketCountEqualsTheGzipSignature`. Each failed without its fix.
