Superseded by [import-order.md](../import-order.md).

# Files named by UUIDs loaded out of order

Found by an independent tester (a model), area `client-fixes2`, with DuckDB's `{uuidv7}` file names. It was a regression of [the numeric order](numbered-partitions-out-of-order.md).

**How it showed.** A change log of 40 files left 12 users instead of 1, with exit status 0.

**Cause.** Every run of digits compared as a number, also inside a hexadecimal name: `46be` preceded `467c`.

**Fix.** Names sort as text, token by token. Only if the tokens at one position have a longer number before a shorter one, and different widths, do those tokens compare as numbers.
So `day=2/UUID` and `day=10/UUID` are right on both levels.

**Other options.** No comparator of two names can do this. Text order for names of equal length is not transitive. Treating only all-digit tokens as numbers fails when a hexadecimal token happens to have no letter.
Comparing tokens by their length first puts `2rm` before `1adds`.

**Test.** `FileOrderTest`, with eight naming schemes. With the earlier comparator, three of them fail.
