# `--verify` passed a damaged manifest, and backups that could not be restored

Found by an independent tester (a model), area `operator`.

One flipped bit turned the definition `age >= 25` into `age >= 65`, through `--verify` and the restore. A backup with a damaged erasure file, or without `_erasures/`, passed `--verify`, and its restore was refused.

**Cause.** The manifest had no checksum, and the verification never read the erasures.

**Fix.** Both commands run the same check of the erasures. The manifest has a SHA-256 of its other fields as compact JSON, so a changed line ending does no harm. Release 0.4.0 ignores the field, so the format
version stays, and the way back with it.

**Cost.** Manifests of earlier releases stay unchecked. A manifest can no longer be edited.

**Tests.** `ManifestTest`, and the end of `BackupTest.restoreBesideItsRunningOriginalNeedsAChoice`.
