# -5.0 gave another tag than -5

**Found by** an independent tester (a model), area `clients`, with pandas.

**How it showed.** One missing value made pandas write a column as floating point. `--tag-columns offset` then split the users between `offset:-5` and `offset:-5.0`, although `1.0` gave `offset:1`.

**Cause.** Tag values shared their pattern with integer IDs, which have no sign.

**Fix.** A tag value may start with a minus sign. `-0.0` is `0`, as in Parquet.

**Cost.** Tags such as `offset:-5.0` that were loaded earlier stay until the column is replaced.

**Test.** `ImportArrivalTest.readsANegativeWholeDecimalValueAsAnInteger`.
