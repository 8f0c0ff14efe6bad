# A Kafka test fails now and then with "topic already exists"

A run of `.ci/run` on a busy machine found it.

**How it showed.** `KafkaIngestTest.recreatedTopicStopsTheConsumerAndIsReadWholeAfterARestart` deletes a topic and creates it again. Once, the creation failed with `TopicExistsException`.

**Cause,** from reading. The tests' broker created topics automatically, and their shared producer still had the topic in its metadata. A refresh between the two calls recreates it. Orthant's consumer turns automatic creation off.

**Fix.** The tests' broker sets `auto.create.topics.enable=false`. No assertion changed. The race was not provoked on purpose.
