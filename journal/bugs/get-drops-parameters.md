# A GET ignored its parameters after the 1,024th

Found by an independent tester (a model), area `clients`.

A breakdown of 1,200 listed tags returned 1,023 with status 200, and a `to_id` after them had no effect.

**Cause.** Netty's `QueryStringDecoder` stops at 1,024 parameters by default, without an error.

**Fix.** No limit in the decoder; the request line's length bounds it.

**Test.** `HttpServerTest.queryStringKeepsAllItsParameters`.
