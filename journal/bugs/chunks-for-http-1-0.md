# A large response is chunked for an HTTP/1.0 client

Found by an independent tester (a model), area `storage`. It is open, and 0.4.0 did not have it.

**Cause.** A response above 256 KiB is encoded while it is read, so it has no length, and `ResponseWriter` then always sends chunks.

**Failed attempt.** Encoding each such body once more for its length fixed it, but broke the rule that a body is encoded only as far as it is read: `ResultEncoderTest` hung on its endless body. It is undone.
Measuring only for HTTP/1.0 requests would keep both.

**Test.** `SilentResultsTest.largeReportIsNotChunkedForHttp10` is expected to fail.
