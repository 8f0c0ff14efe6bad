# A torn line hid the next audit event

Found by an independent tester (a model), area `operator`.

A full disk took a part of an event. The next event was appended to that line, so a reader of JSON lines lost it.

**Fix.** A failed append is truncated again, and an event starts with a newline if the file lacks one, as after a crash. It costs one read per event.

**Test.** `AuditLogTest.startsANewLineAfterATornOne`. The truncation was checked on a full file system only by the tester's script.
