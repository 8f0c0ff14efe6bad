# Tokens, certificates and browsers

These are design decisions; the only measurement is the cost of TLS and tokens in [http-server.md](http-server.md).

## Where tokens live

Authentication is on every count's path, and reads must not depend on the controller.

| Option | Why not, or why |
|---|---|
| A token file on each node | Revoking means editing 200 machines |
| Signed tokens | Revocation still needs a replicated list, and every node that can issue tokens holds a signing key |
| Hashes in the system range's metadata (kept) | Each node already persists that map. A check is one hash and one lookup |

The cost is that a node cut off from the controller accepts a revoked token. The alternative, refusing all tokens when the
copy is old, would let a controller outage stop every query. [token-revocation.md](token-revocation.md) narrows that cost.

The first admin token must work before the cluster exists, because `init` needs it. Nodes get its hash in their security
directory. Its revocation is stored under that hash, so a replacement token is not revoked along with it.

## One switch

TLS, mutual TLS and tokens come from one directory and are on or off together. Separate switches would allow tokens in
plain text, or an authenticated API beside an open node port.

`--insecure` exists for benchmarks on a private network, where it saves distributing certificates. It is off by default.

Nodes do not check each other's host names. The authority signs only for one cluster, and all nodes have equal rights, so
the check would add no protection and would break nodes with separate client and cluster addresses.

## The count role leaked IDs

With `from_id` and `to_id`, a count of a one-ID interval is a membership test, and bisection lists a small audience in a few
dozen counts per user. A token without `export` may therefore use only bounds that are multiples of 65,536. Every range
bound is such a multiple, so queries around an unavailable range still work.

That rule held only for dense IDs: a hashed ID is alone in its 65,536 IDs. Bounds must now be range bounds.

## Loopback nodes and web pages

Plain `curl -d` must work, and it sends a form content type. So the usual defence, requiring `application/json` to force a
CORS preflight, is not available. The node checks `Origin` and `Sec-Fetch-Site` instead, and `Host` against DNS rebinding.
With tokens on, it skips these checks: a browser never attaches a bearer token by itself, and proxies rewrite `Host`.
