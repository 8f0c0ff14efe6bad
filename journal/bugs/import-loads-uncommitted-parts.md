# A directory import loaded the parts of failed tasks

**Found by:** An independent tester (a model), by reading the code. A developer reproduced it with handwritten directories; neither Spark nor Databricks was run.

**Symptom.** A failed task's part ended in the middle of an ID. The import exited with 0, and the tag had a user that the table lacks.

**Cause.** Spark's streaming sink and Databricks write parts directly into the table, without `_temporary`. Only `_spark_metadata` or `_committed_*` says which are committed, and the import skipped those as metadata.

**Fix.** `CommitLogs` reads them, also for a partition, a single file and a zip archive. The import refuses before it sends anything, and lists up to 20 files.
Skipping them, as Spark does, would make a replace lose users silently if the copy of the log is incomplete, or a batch job has added parts to the sink's directory.

The sink's format is from Spark's `FileStreamSinkLog`. Databricks documents only the names of its markers; their fields `added` and `removed` are from a public reimplementation.
A part without a marker of its transaction loads, so that a directory without markers stays importable.

A first version read archives through the JDK's zip file system, which refused a valid archive whose names start with `./`.

**Cost.** The directory of a running stream is refused while a batch is open.

**Test.** `CommitLogsTest`.
