# The retry of a directory import did not fence the failed attempt

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

A proxy delayed the first attempt. The retry succeeded, a user was deleted, and the first attempt then restored that user.

## Cause

The Java client recognizes a repetition by a checksum of the body's start. A directory is sent as a zip stream, whose first header holds the current time, so the
retry got another producer. A caller that gzips its body again had the same fault.

## Fix

The checksum covers the first 32 KiB of the content: after gzip, and of the first part of a zip stream.

## Other options and wrong guesses

A fixed time in the zip header would have repaired the command only, and the sizes of stored deflate blocks may depend on how the writes are cut.

## Cost

Imports whose first part starts alike run one at a time in one client. A new process is still a new producer.

## Tests

`ImportProducersTest`, which failed before the fix.
