# The command line refused names that contain U+FFFD

**Found by** an independent tester (a model), area `client-fixes`, from the code. [The fix for missing locales](missing-locale.md) had introduced it.

**How it showed.** An argument with a correctly encoded U+FFFD exited with 2. So `drop` and `delete-users` could not remove the very tags and IDs that the locale bug had created.

**Cause.** The JVM decodes the arguments before `main`, so a valid U+FFFD looks like one that replaces undecodable bytes.

**Fix.** `bin/orthant` sees the bytes, and passes the number of valid ones. Decoding can only add more, so equal counts in a UTF-8 locale prove that nothing was replaced.
`/proc/self/cmdline` was rejected, because macOS lacks it.

**Cost.** A subshell, only for such arguments. Without the launcher they are still refused.

**Test.** `DeleteUsersArgumentsTest.acceptsAValidReplacementCharacterButNoUndecodableByteBesideIt`.
