# Tag ranges and samples

## The hash of SAMPLE

A warehouse must be able to repeat the hash, and a count must compute it for every user. Only the chosen option was built.

| Option | Verdict |
|---|---|
| MD5 or SHA-256 of ID and salt | Every warehouse has them. At an assumed 50 ns per user, a count over 400 million takes 20 s of CPU |
| xxHash, Murmur or a 64-bit mixer | They need a wrapping 64-bit multiplication, which overflows in SQL |
| Buckets stored per salt | A cache, with its invalidation and its memory |
| **Two rounds of a 32-bit mixer with multipliers below 2^31** | Every product fits a signed 64-bit integer, and vectors compute it |

The multipliers are from Chris Wellons's hash-prospector project. With one round, two salts would give the same function of IDs that differ by a constant XOR, so each
round has a key of its own. A test checks the size and independence of 50 salts on IDs with steps of 1, 2^22 and 2^32. A string ID enters through its position,
which is why that is a prefix of its SHA-256.

I first wrote a plain loop and expected the JIT to vectorize it. It took 1.06 ns per user on an EPYC, six times the cost of a union of 30 dense tags.
Explicit vectors took 0.19 and 0.29 of its time, in one run each with AVX-512 and AVX2 on an overloaded Xeon; I did not record which was which.

## Finding the tags of a range

A range's tags are sorted by code point, but `TO` compares numbers. Filtering the names of the common prefix would visit 60,000 names per range for
`t101 TO t130`. Sorting them again per version would be repeated after each new tag. So the process-wide table of interned names keeps one skip list in natural
order, and a range only tests which of the matches it has. On 2^26 users, `ANY(t101 TO t130)` with four more tags takes 12.0 ms, and the written list 11.5.

The checks of tag versions and the pins of exports take a range as its whole prefix up to the first digit. That needs no new message. Its cost is that a
save of another tag with that prefix can make a count retry, or an export fail with a conflict.

## unknown_tags

A range cannot tell a tag that nobody knows from one that lives elsewhere, so a query with a missing tag now asks all ranges even if unknown tags are allowed.
It waits at most 250 ms for them. Export streams skip this: clients fetch each part with `allow_unknown_tags`, which would cost one cluster-wide round per part.
