# A malformed `admin-token.sha256` gave no usable error

**Found by** a developer (a model), who gave a node the file as editors save it.

**How it showed.** An empty file ended the start with a stack trace, and a byte order mark with "not a hexadecimal digit". With capital letters, as PowerShell prints a hash, the node started and refused the admin token.

**Cause.** The content was used without validation.

**Fix.** The node ignores a byte order mark and the case. Anything but 64 hexadecimal digits ends the start with a message that names the file.

**Also checked.** 24 variants of a `_committed_` marker and of a batch of `_spark_metadata` gave the same result or a refusal. None loaded an uncommitted part.

**Test.** `BootstrapTokenTest.readsAnEditedHashFileAndNamesAnInvalidOne`.
