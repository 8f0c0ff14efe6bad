# Design decisions

Each entry states a problem, the options that were tried with their figures, and what failed. Entries describe the code at their time; [the manual](../README.md#documentation) describes today's product.
[bugs/](bugs/) has one report per bug, with its cause and its fix.

## Replication and recovery

- [consensus-core](consensus-core.md): Why Orthant has its own Raft implementation
- [shared-log](shared-log.md): One write-ahead log per node, with checkpoints inside it
- [one-round-commit](one-round-commit.md): Acknowledging a write after one round trip
- [idle-replicas](idle-replicas.md): Ranges without heartbeats, and voting during the warm-up
- [deferred-load](deferred-load.md): Voting before the tags are loaded
- [replica-identity](replica-identity.md): A vote belongs to a disk, not to a node ID
- [node-identity](node-identity.md): How a starting node learns whether its disk is current
- [size-of-the-redesigns](size-of-the-redesigns.md): The lines of identity, recovery and Kafka offsets, and why they grew
- [forced-recovery](forced-recovery.md): `orthant recover` founds a new cluster
- [stopping-a-node](stopping-a-node.md): Handing over leaderships at SIGTERM
- [anchor-handover](anchor-handover.md): An orderly stop hands over its anchor instead of demoting a voter
- [degraded-machines](degraded-machines.md): Slow nodes and full disks
- [extensible-messages](extensible-messages.md): Messages that two releases can exchange
- [feature-version](feature-version.md): Turning on new behavior after a rolling upgrade
- Superseded: [lost-state](lost-state.md), [rollback-in-place](rollback-in-place.md), [reconciliation](reconciliation.md)

## Counts across nodes

- [read-protocol](read-protocol.md): Proving that a count is fresh, without clocks or a leader
- [fan-out](fan-out.md): Roots and aggregators, which save messages in large clusters
- [cells](cells.md): Keeping a range's replicas in one subset of the nodes
- [evaluator-choice](evaluator-choice.md): Which replica evaluates a count
- [hedging](hedging.md): When a late request is repeated on another replica
- [lost-range-verdicts](lost-range-verdicts.md): Requests share the verdict on a lost range
- [fault-latency](fault-latency.md): Count latency during faults, splits and moves
- [zone-loss](zone-loss.md): Counts through the loss of a zone
- [bursts](bursts.md): 300 counts at once
- [repeated-counts](repeated-counts.md): Computing a repeated count from the edits since
- [count-costs](count-costs.md): What a count costs around the evaluator
- [breakdown-and-export](breakdown-and-export.md): Reads that take several requests per range
- [tag-versions-in-reads](tag-versions-in-reads.md): Reading a tag wholly before or wholly after a save
- [scatter-gather](scatter-gather.md): A single mechanism for all fan-out; designed, not built
- Superseded: [backlogs](backlogs.md)

## Evaluation

- [planner](planner.md): One planner for every expression
- [flat-scans](flat-scans.md): The scan loops, and the hardware's limit
- [shared-passes](shared-passes.md): Evaluating many counts in one pass over a range
- [pass-costs](pass-costs.md): The CPU time inside a pass
- [skipping-rows](skipping-rows.md): Skipping the decided rows of a union, and what else a scan could save
- [stored-sets](stored-sets.md): Stored unions and thresholds
- [stored-columns](stored-columns.md): Stored columns of attributes
- [change-logs](change-logs.md): Repeated counts that probe fewer tags
- [failed-evaluations](failed-evaluations.md): An exception in a read fails its request, not the node
- Superseded: [evaluator](evaluator.md), [resident-evaluator](resident-evaluator.md)

## Storage

- [sparse-storage-format](sparse-storage-format.md): Tag IDs, pages and encodings in memory
- [resident-copy](resident-copy.md): One copy of each tag, in native memory
- [dense-rows](dense-rows.md): Dense row numbers for any kind of user ID
- [defragmentation](defragmentation.md): Returning the free space between tags
- [verified-reads](verified-reads.md): Checksums on every read, and the bytes that a replica writes
- [edit-stream](edit-stream.md): The recent edits that stored results catch up from
- [assign-index](assign-index.md): Finding a user's current tag of a prefix
- [cold-edits](cold-edits.md): Editing evicted tags within the memory budget
- [catalog-chunks](catalog-chunks.md): One copy of the definitions per node
- Superseded: [storage-format](storage-format.md), [delta](delta.md), [tag-cache](tag-cache.md)

## Updates

- [write-path](write-path.md): Applying a request once per range, through splits and leader changes
- [update-cost](update-cost.md): The fixed costs of scattered updates
- [apply-lock](apply-lock.md): Updates and counts take turns on a range
- [apply-runs](apply-runs.md): Applying updates in parallel, and sharing log entries
- [proposal-period](proposal-period.md): Holding scattered updates briefly, to merge them
- [edit-cost](edit-cost.md): The CPU time of one pair
- [producer-limit](producer-limit.md): What happens when a range remembers too many producers
- [staged-commit](staged-commit.md): Atomic saves, replaces and drops
- [staged-commit-model](staged-commit-model.md): A model check of that protocol
- [deferred-saves](deferred-saves.md): Evaluating a long save outside the apply path
- [tag-intervals](tag-intervals.md): Operations on many tags at a fixed cost

## Overload and memory

- [one-scheduler](one-scheduler.md): Dividing a node's cores among kinds of work and among clients
- [scheduling-by-cost](scheduling-by-cost.md): Classes of counts by their estimated cost
- [overload](overload.md): Isolating one client's overload
- [root-admission](root-admission.md): Admitting the counts of a large cluster, and the cost of a refusal
- [update-admission](update-admission.md): Admitting updates by their delay in the queue
- [late-is-not-dead](late-is-not-dead.md): Why a late reply must not cause more work
- [bounded-peers](bounded-peers.md): Limiting the connections of a node
- [memory-pools](memory-pools.md): One tree of memory pools for the heap
- [memory-budget](memory-budget.md): Log entries that expand when they apply
- [stalled-uploads](stalled-uploads.md): Slow senders must not block other imports
- Superseded: [query-slices](query-slices.md), [bulk-pacing](bulk-pacing.md)

## Placement

- [range-layout](range-layout.md): How many ranges, and where they are cut
- [range-size](range-size.md): The default size of a range
- [replica-groups](replica-groups.md): Keeping ranges on fixed groups of three nodes
- [placement-policies](placement-policies.md): Balancing leaders, bytes and writes
- [status-in-an-outage](status-in-an-outage.md): Listing nodes and ranges without a controller

## Imports and Kafka

- [import](import.md): Parsing once, and changing nothing if the input is invalid
- [import-rules](import-rules.md): Rules that refuse ambiguous rows, cells and IDs
- [import-order](import-order.md): Files have no order unless the user states one
- [parquet-and-attribute-tables](parquet-and-attribute-tables.md): Parquet, and tables with one row per user
- [profiles-and-events](profiles-and-events.md): Values, changed rows and sums from tables
- [replace-prefix](replace-prefix.md): The nightly refresh of many tags
- [increment-records](increment-records.md): How ranges record an import of increments
- [replace-shrinkage](replace-shrinkage.md): Refusing a replace that loses most members
- [random-order-imports](random-order-imports.md): Loading dense IDs in random order
- [load-costs](load-costs.md): Where a load spends its CPU time
- [kafka-offsets](kafka-offsets.md): Each range stores its Kafka offsets with its data
- Superseded: [kafka](kafka.md), [kafka-cursor](kafka-cursor.md)

## Query features

- [values](values.md): Decimal values on the members of a tag
- [definitions](definitions.md): Named audiences, relative dates and missing days
- [reports](reports.md): Indexes, aggregates, crosstabs and the lookup of a user
- [tag-ranges-and-samples](tag-ranges-and-samples.md): `TO`, and the hash of `SAMPLE`
- [tag-range-forms](tag-range-forms.md): Which tags a tag range selects
- [string-ids](string-ids.md): Where string IDs enter and leave the system
- [explain](explain.md): Explaining a count's cost, and a timeout

## Deletion and backups

- [retention](retention.md): Drops by prefix, and rules that drop idle tags
- [suppression](suppression.md): Keeping a deleted user out
- [erasure-counts](erasure-counts.md): Reporting what a deletion has found
- [erasure-across-restores](erasure-across-restores.md): A restore omits the users who were erased since
- [data-set-owner](data-set-owner.md): Which cluster owns the backups and erasures of a data set
- [backup](backup.md): Backups as logical files, one per range
- [backup-size](backup-size.md): Smaller backup files, and object storage
- [restore-fence](restore-fence.md): No client sees a partial restore

## Security

- [security](security.md): Tokens, certificates and browsers
- [token-revocation](token-revocation.md): A revocation that reaches every node
- [tag-prefix-tokens](tag-prefix-tokens.md): Tokens that write only some tags
- [known-users-only](known-users-only.md): Tokens that add no new users
- [groups](groups.md): Teams with read limits, a minimum audience size and a share
- [sign-on](sign-on.md): OpenID Connect
- [tls-provider](tls-provider.md): BoringSSL instead of the JDK's TLS

## Clients, HTTP and the runtime

- [http-server](http-server.md): The HTTP server
- [client-transport](client-transport.md): The Java client's connections
- [client-hedging](client-hedging.md): Hedges and retries in the clients
- [client-retry-budget](client-retry-budget.md): A limit on the clients' retries
- [generated-clients](generated-clients.md): Clients from the OpenAPI file
- [export-end-marker](export-end-marker.md): Detecting a truncated export with a marker
- [export-length](export-length.md): Detecting it with a length
- [console-freshness](console-freshness.md): The console shows nothing outdated as current
- [command-start-up](command-start-up.md): The start-up time of the command line
- [node-runtime](node-runtime.md): A node's codec, transport and threads
- [warm-start](warm-start.md): Compiling a node's code before it serves
- [jit-variance](jit-variance.md): Why one JVM in nine was slow
- [stage-timers](stage-timers.md): Splitting a request's latency into stages

## Tests and reviews

- [simulator](simulator.md): The deterministic simulator, and what it found
- [simulated-costs](simulated-costs.md): CPU time and delays in the simulator
- [simulating-identity](simulating-identity.md): Simulating copied disks, empty disks and recoveries
- [black-box-fault-test](black-box-fault-test.md): Checking real processes from outside
- [promise-check](promise-check.md): A second checker, written from the manual
- [checking-tag-operations](checking-tag-operations.md): Checking concurrent saves, replaces and drops
- [benchmark-checker](benchmark-checker.md): Checking every answer of a benchmark
- [analyst-benchmark](analyst-benchmark.md): The analyst workload
- [code-review](code-review.md): A review of the code and the design
- [review-of-changed-tests](review-of-changed-tests.md): Whether changed tests are as strict as before
- [adapted-storage-tests](adapted-storage-tests.md): The tests that the storage rewrite changed
- [tests-without-their-fixes](tests-without-their-fixes.md): Whether tests fail when their fix is removed

## Measurements

- [thousand-nodes](thousand-nodes.md): 1,000 real nodes
- [analyst-cold-start](analyst-cold-start.md): Why the analyst workload fails for its first 20 s, and what its steady state costs
- [twelve-machines](twelve-machines.md): The analyst workload and the update rate on 12 machines
- [where-the-time-goes](where-the-time-goes.md): The latency of a count on 200 machines
- [reproducing-the-collapse](reproducing-the-collapse.md): Reproducing a large cluster's overload on one machine
- [scale-runs](scale-runs.md): Bottlenecks on 36, 200 and 990 machines
- [pacing](pacing.md): The cost of messages on 200 small machines
- [compact-profile](compact-profile.md): Throughput on 12 large machines
- [local-profile](local-profile.md): Bottlenecks on one machine
- [client-features](client-features.md): The time of each feature through the clients
- [cost-of-the-fixes](cost-of-the-fixes.md): What the correctness fixes of 0.3.0 cost
- [recorded-stalls](recorded-stalls.md): Six stalls, repeated
- [baseline](baseline.md): The first version that did the whole job
- [earlier-measurements](earlier-measurements.md): Figures of earlier builds on one machine
- [earlier-scale-measurements](earlier-scale-measurements.md): Figures of earlier builds on 12 and 200 machines
- [unmerged-drafts](unmerged-drafts.md): Unfinished work that exists only in the history
