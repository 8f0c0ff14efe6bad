# A refused socket option left a request of the Java client without an outcome

**Found by** an independent tester (a model), area `client-fixes`, from the code.

**How it showed.** Only with a channel that refuses options: the request's future never completed. The tester suspected that macOS does so after a reset. That was not run.

**Cause.** `Connection.fail` cancelled the request's timer and set `SO_LINGER` before it failed the request. An exception there skipped the rest.

**Fix.** The connection closes, and the request fails, whether or not the option is accepted.

**Cost.** None.

**Test.** `ConnectionTest.exchangeFailsAfterAResetEvenIfTheSocketRefusesOptions`.
