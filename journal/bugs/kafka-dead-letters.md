# A torn dead-letter line hid its record, and a large record could not be set aside

**Found by** an independent tester (a model), area `clients`.

**How it showed.** After a write of the dead-letter file failed midway, the next start appended the same record to the partial line, so no line for it was readable.
And one valid record with 600,000 long string IDs stopped the consumer at every start with a 413 that named no offset, also with `--dead-letter-file`.

**Causes.** The file was opened for appending without a look at its last byte. The decoder checked a record's number of IDs, but not its size.

**Fix.** A file that does not end with a newline gets one when it is opened. A record that needs its own request, and gets 413 without `failed_ranges`, is an invalid record.
The node decides, because one of its limits depends on its heap. Every other permanent error now names the request's offsets.

**Cost.** A record with over 20,000 IDs keeps its raw value in memory until it is acknowledged.

**Test.** `KafkaIngestTest.recordThatIsTooLargeForANodeIsInvalid` covers both.
