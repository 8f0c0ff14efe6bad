# Explaining a count, and a timeout

In a trial, the slow-query line of a timeout said only `other:4991.5`, and nothing showed why an expression was expensive.

`explain` asks every range for the estimate by which it would schedule the count, so the class is the scheduler's and not a second model's. Listing tags at the entry node was rejected: it holds only
some ranges, and a listing counts members. Each range returns up to 1,000 names, so the exact number of matches above that is unknown.

Stages were recorded when they ended, from the replies, and a timeout has none. Asking the replicas afterwards would add messages in an overload. Instead the entry node notes each wait when it
begins, in two plain fields, and describes it only at a timeout: the nodes that owe a reply, and whether they still answer probes. It cannot tell a replica's queue from its evaluation.
