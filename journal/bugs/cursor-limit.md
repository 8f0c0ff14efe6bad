Superseded by [kafka-offsets.md](../kafka-offsets.md).

# Concurrent creations exceeded the limit of cursors

**Found by** an independent tester (a model), area `client-fixes`.

**How it showed.** A cluster stored 20,012 cursors, although the documented limit is 20,000.

**Cause.** The leader counted only applied cursors, and not those whose proposals were in flight.

**Fix.** It counts both. A new leader has applied all earlier entries before it accepts one.

**Cost.** At the limit, a creation is refused while another is in flight, even if that one then fails.

**Test.** `CursorServiceTest.creationsInFlightCountAgainstTheLimit`.
