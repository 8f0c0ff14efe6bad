# A file of fastparquet with inferred nulls was refused

Found by an independent tester (a model), area `import-fixes`, on real processes.

## How it showed

A file written with `has_nulls="infer"` failed with "a run of 0 values", also at 69a9d54.

## Cause

In that mode fastparquet assigns a Python boolean to the column's repetition type, and so writes a Thrift boolean where the format has an integer. Hardwood skips the field,
takes the column for optional, and decodes its first values as definition levels. The first guess was that the copy without padding had cut a required column's page wrongly.

## Fix

That copy reads the field from the footer again, and stores false as `REQUIRED`. The physical type cannot replace this: fastparquet decides by the pandas type, so both integers
and text can be either.

## Tests

`ImportArrivalTest.readsAnInferredRequiredColumnOfFastparquet`. It failed before the fix, and its file now has an optional column beside two required ones.
