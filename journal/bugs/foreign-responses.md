# The clients took responses that were not their request's

**Found by:** An independent tester (a model), area `clients`, and a code review by a model.

**Symptom.** After a proxy's `102 Processing`, a Java count returned the previous count's result. A 200 without `count` read as 0, and a login page acknowledged a deletion.

**Cause.** An interim response ended the exchange and returned the connection to the pool. Missing fields got their defaults, and some bodies were never read.

**Fix.** Both clients skip 1xx responses. The fields that every response has are `@Required` in Java, and a missing one raises `OrthantError`
in Python. A deletion needs exactly `{}`, and an admin command a JSON object. Making Jackson fail on all missing fields would have refused
optional ones, and changed the types that callers pass to `get`. A proxy's 429 without a problem document is now retried.

**Cost.** The response to a deletion cannot gain a field without breaking these clients.

**Tests.** `CallOutcomeTest.skipsInterimResponses` and `takesNoForeignResponseAsSuccess`; the same in `test_outcomes.py`.
