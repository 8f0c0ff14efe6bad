Superseded by [import-order.md](../import-order.md).

# Files named `x9`, `xa`, `x10` or `09h10`, `010h0` loaded out of order

**Found by** an independent tester (a model), area `later fixes`.

**How it showed.** The import exited with 0, and a removed user stayed in the tag.

**Cause.** The check for a hexadecimal counter without padding required that the whole token is hexadecimal. And the rule of b9eff6d9 for a
[padded one](hexadecimal-counter-out-of-order.md) took any tokens of one length whose numbers start with 0.

**Fix.** The first check ignores a common stem. The second rule requires hexadecimal digits, and tokens that differ in more than their numbers. All these names are now reported as ambiguous.

**Cost.** A padded counter in base 32 or 36 can be reported as ambiguous too.

**Limit.** `xa` and `x10` without a name such as `x9` stay in text order, as `a` and `10` do. A file with another stem in the same directory disables the first check.

**Test.** Five new cases of `FileOrderTest.reportsNamesThatLeaveTheOrderOpen`, which failed before.
