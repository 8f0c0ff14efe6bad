# Imports failed within their limits, or with a wrong error

Found by three independent testers (models), areas `limits`, `imports` and `histories`; the last case by reading.

## How it showed

An upload was closed if its first byte came after 30 s, although a stream may pause for 5 minutes. An error quoted `"[1,8,15]"` with line feeds. A 413 lost its `failed_ranges`.

## Cause

The timeout of buffered bodies applied until the first byte. The conversion of a single line replaced commas inside quotes. The importer built a new error without the ranges.

## Fix

A stream has its own timeout from its head on. Quoted commas stay. A refusal with failed ranges keeps them if the import was one batch, and otherwise covers all IDs.

## Cost

An authorized client can hold an upload open for 5 minutes without a byte, as it could after one.

## Tests

`HttpServerTest.waitsFiveMinutesForTheFirstByteOfAnUpload`, `ImporterTest`, and a case of `ImportReadersTest.namesTheLineAndCauseOfAnError`. Each failed without its fix.
