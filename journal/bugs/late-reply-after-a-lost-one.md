# A reply to a node's earlier process replaces a lost one

The author of [an earlier fix](reply-to-earlier-process-hides-directory.md) found it by reading. It was not seen on real processes.

**Cause.** After its first report, a process took the cursor of any `ReportReply`. If the true reply was lost and one to the previous process arrived, it never asked for the directory's earlier entries, and did not get ready.

**Fix.** The reply repeats the cursor of the request, in an optional field. The node takes the new cursor only if that equals its own. A reply from release 0.4.0 counts as before.

**Cost.** If two reports are in flight, the changes in the second reply are sent once more.

**Test.** `DelayedReportReplyTest.replyToAnEarlierProcessDoesNotReplaceTheLostReplyToTheFirstReport`, which failed without the fix.
