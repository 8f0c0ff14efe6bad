# A resumed replace of a prefix left tags with another input

**Found by:** An independent tester (a model), area `files`.

**Symptom.** `--replace-prefix` was killed, the prefix was rolled back from another machine, and the command was repeated. It succeeded, and 4,000 to 6,000 of 30,000 tags kept the old members.

**Cause.** A file on the client's machine listed the switched parts. The only evidence from the cluster was that a part still had half of its pairs.

**Fix.** The file is gone, and a repetition replaces every part. The ID of a part's operation would have been evidence against later replaces and drops, but not against a plain import. Only the members
themselves prove that a part is unchanged, and comparing them costs about as much as sending them.

**Cost.** A repetition takes as long as the first run. It already read and sorted the whole input.

**Test.** `ReplacePrefixTest.repetitionReplacesThePartsThatAnotherCommandHasChanged`. It replaces a test of the skipping.
