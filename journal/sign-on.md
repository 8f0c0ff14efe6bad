# OpenID Connect

## Problem

300 analysts needed 300 secrets, delivered by hand and pasted into each tab, and none expired.

## Decisions

| Question | Options | Kept |
|---|---|---|
| What a request carries | An API token that a sign-in mints: a metadata write per sign-in, 1,000 tokens at most, and no sign-in without the controller. Or the provider's JWT | The JWT. A node remembers each verified token by its hash, and forgets all when the keys, settings or groups change |
| Who fetches keys | Nimbus's remote key source, whose lookup of an unknown key blocks the request. Or a background fetch | The background fetch. Nimbus verifies against a fixed set |
| Where keys live | Memory only, so a restart during an outage of the provider locks every analyst out. Or the metadata too | The metadata, without certificate chains, since a value has at most 16,384 characters |
| A token with an unknown key | 401 ends a client's retries, and signs the console out at each rotation. "401 if the last fetch is recent" still does so just after a fetch | 503 until a fetch that began after the token has succeeded |
| Who redeems the code | The page, which needs CORS at the provider and a wider content security policy. Or the node | The node. The client is public with PKCE, so the cluster stores no secret |
| Which group a claim selects | One of the same name, so whoever can create a group at the provider could choose `admin`. Or listed values | Listed values |
| Expiry during a request | Cut it off as a revocation does, which would end exports longer than a token's five minutes | Checked at the start only |

## Cost per count

`benchmarks/authentication.mjs` gives a node's CPU time per count of three tiny tags, over TLS with 32 connections, so nearly all of it is the path around the evaluation.
Five alternating rounds of 16,000 counts, in µs, on 8 cores of a machine with a load average near 50, and with `ORTHANT_WARM_UP=0`:

| Build and token | Rounds | Median |
|---|---|---|
| Before groups, API token; three series | 259 to 334 | 306, 318, 293 |
| API token | 304, 304, 312, 300, 294 | 304 |
| Token of a group with a prefix and a minimum, whose expression is parsed twice | 311, 289, 327, 273, 294 | 294 |
| Provider's token of about 1 KB, in that group, with the provider down | 344, 338, 343, 283, 274 | 338 |

API tokens and groups cost nothing above the noise. The provider's token was 10% slower in three rounds and faster in two, so this run cannot exclude a cost of that size for its longer header, which is hashed three times.

## Tests

`console/test/sign-on.test.js` runs `oidc-provider` as a child process, since the fixture's commands block the test's own event loop. It uses version 8, because 9 warns that it does not support Debian's Node 20.
No commercial provider was tried, and no provider behind TLS.
