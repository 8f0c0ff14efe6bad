# A consumer joined with other columns, and exited for an outage at its start

**Found by** the reviews that the manual and the known issues record.

**How it showed.** Two processes of one group could write different tags for equal records. A process exited if no node answered its first request.

**Cause.** Nothing recorded a group's options, and the first requests were not retried.

**Fix.** Commits carry a hash of the columns and the time zone. A process does not join a group with members whose commits have another one. The first requests are retried like all others.

**Costs.** Processes that start together, before either has committed, are not compared. A wrong `--url` now logs warnings without end.

**Rejected.** The hash in the stream: changing the options of a stopped group is ordinary, and would need a new option. The hash in `client.id`: quotas depend on that.

**Tests.** `KafkaStartTest`.
