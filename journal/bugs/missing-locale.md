# A missing locale changed non-ASCII arguments

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** With `LANG` naming a locale that is not installed, `delete-users jörg@example.com` exited with 0 and the user remained.

**Cause.** `bin/orthant` looked at the locale's name. The C library falls back to ASCII for a missing one, and the JVM decodes other bytes
as U+FFFD, which is valid in IDs and tags.

**Fix.** The script asks `locale charmap`, and also switches to `C.UTF-8` if that warns: one missing category, such as `LC_TIME`, makes the
JVM lose all of them. `ArgumentChecks` refuses U+FFFD in any argument. Refusing it only outside UTF-8 locales would miss Latin-1 bytes in a UTF-8 one.

**Cost.** One more process per start. It also refused names that really contain U+FFFD, until [the launcher counted those](valid-replacement-character.md).

**Tests.** `DeleteUsersArgumentsTest.readsUtf8IfALocaleIsNotInstalled` and `refusesUndecodableBytes`.
