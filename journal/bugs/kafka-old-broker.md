# With a broker before Kafka 2.8, two topics shared a producer ID

**Found by** an independent tester (a model), area `clients`.

**How it showed.** Against Kafka 2.7.2, the deletions of a second topic were skipped as duplicates of the first, with exit status 0.

**Cause.** Such brokers have no topic IDs, and the client reports the zero UUID for every topic. The producer ID has the topic's ID but not its name.

**Fix.** The consumer refuses a topic without an ID. Adding the name would separate the topics, but a recreated topic would still lose its first records unnoticed.

**Cost.** Brokers before 2.8 no longer work, even with one topic.

**Test.** `TopicBindingTest`.
