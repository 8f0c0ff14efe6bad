# Incomplete responses of object storage passed for complete ones

Found by an independent tester (a model), area `services`.

| Response | Effect | Fix |
|---|---|---|
| A listing that ends inside its headers, is a gateway's page, or is truncated without a token | Erased users returned, an import lacked objects, a backup was deleted | `S3ResponseCheck` requires the fields, inside the SDK's retries |
| 200 with the whole object to a request for its rest | The download never ended, or spliced wrong IDs | The ETag and the range or length must match, and repeated bytes are skipped |
| A chunked object | `NullPointerException` | It is read to its last chunk |
| A cut XML body, a 409, or a 503 after an outage | Fewer than the 8 promised attempts | They are repeated, and the circuit breaker is off |
| 404 to the deletion of a missing object | Every later pruning failed | It counts as deleted, and a pass continues after a failed deletion |

**Cause.** The code trusted status 200. `HttpURLConnection` reports that for a cut header section, and the SDK turns an empty body into an empty result.

The tester proposed `Accept-Encoding: gzip` for the chunked object. It was not sent, because a gateway could then compress responses that work today.

**Cost.** A server without `ListObjectsV2` fails from 1,000 keys on. During an outage each request takes its 8 attempts.

**Test.** `S3StorageTest`; all 10 cases failed before. The circuit breaker was checked with the tester's script only.
