Superseded by [import-order.md](../import-order.md).

# Files with a padded hexadecimal counter loaded out of order

**Found by** an independent tester (a model), area `client fixes`. Commit ed987a98 had caused it.

**How it showed.** The files `x01` to `x0c` of `split --hex-suffixes=1` loaded as `x0a x0b x0c x01` and so on, so a removed user stayed. From `x00` on they were refused.

**Cause.** Two numbers of different widths counted as integers if one followed the other. That was meant for 9 and 10, but also matched the `0` of `x0f` and the `01` of `x01`, and the fractions `.4` and `.05`.

**Fix.** That rule takes only a run of nines and the next power of ten. Tokens of one length whose numbers both start with 0 are in text order.

**Limit.** A short counter with a pair such as `x19` and `x1a` is refused if its files may remove users, since `9b` and `10` could mean either order.

**Test.** `FileOrderTest.sortsAPaddedHexadecimalCounter`, and new cases of the property test.
