# A replace from several inputs kept only one

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

`import north.csv - --tag-columns country --replace` reported both inputs and kept the second. A directory with a stray bitmap failed, but one of its
parts had replaced the tags.

## Cause

The command joined its inputs into one request only if it could open each in advance and found a table. Otherwise it sent one replace per input. The
guard against that compared file names, which are not the tags here.

## Fix

With `--tag-columns`, a replace is always one request. With `--tag` it is one unless a file is a bitmap, which is refused as before. Pipes are streamed as parts,
and the format of each part is checked when it is opened. The files of a shell pattern or an archive so behave like their directory; with `--tag` they were refused.

## Other options and wrong guesses

Refusing a pipe would have been shorter, but `<(zcat ...)` is an ordinary way to pass a file.

## Cost

A replace that includes a pipe is not retried.

## Tests

`ImportArrivalTest.resultIsThatOfTheRowsInOrder` sends seeded rows in ten ways, to both ID types, with and without a replace. It and
`replaceWithABitmapAmongItsPartsChangesNothing` failed before the fix. `DataCommandsTest` expected the refusal of two files with one `--tag`; it now expects that the damaged one of them
prevents the whole replace.
