# A window of days selected other stores, codes and years

Found by two independent testers (models), areas `evaluation` and `daily-use`.

| Range | Result |
|---|---|
| `bought:2027-01-01:store12 TO bought:2027-01-31:store12` | The buyers of every store: 91 instead of 31 |
| `bought:0123:DAY TO bought:0123:DAY` | Also the code `123` |
| `Q1-2026 TO Q4-2026` | Also `Q2-2025` and `Q3-2027` |
| `visits.f1.2026-12-28 TO visits.f1.2027-01-03` | Refused as a fraction, only around New Year |
| `T00 TO T23`, or an end on February 31 | No missing days |

**Cause.** Every run of digits in a bound was a variable, and a list of refused spellings was meant to catch the harmful cases. The missing days came from a second parser, which read the same text as fixed.

**Fix.** `VaryingField` splits the bounds once into a literal prefix, one field and a literal suffix; [tag-range-forms.md](../tag-range-forms.md#one-varying-field) has the design. The selection and the days both follow from it.

**Upgrade.** A save has a new mark from feature version 2 on, and older entries keep their meaning through `Format4Ranges`. Three traps showed only by reading the mixed cluster's path:

- A node of 0.4.0 halts on an expression that it cannot parse, so the newly accepted ranges wait for the feature version.
- A job has one bit per checked day, and both sides derive the days from the text. Until the version rises, new nodes use the old days.
- Replicas share repeated counts by the hash of their text. A count of an old replica would have lived on after the upgrade, so the hash has a salt.

**Tests.** `TagRangeTest`, of which 42 cases failed before, with generated names of 19 date formats against "the periods between, of this one series". `TagStagerTest.saveBeforeTheSecondFeatureVersionSelectsAsRelease040`, and three cases of `QueryResultsTest`.
My first gate threw on the event loop and halted the node; the test of the upgrade found that. The five scripts hold.

**What a tester of the fix found** (an independent tester, a model, area `streams`):

| Find | Outcome |
|---|---|
| Windows of hours in other spellings, right in 0.4.0, shrank to one hour a day | Refused now; cases in `TagRangeTest` |
| `age:18:1 TO age:24:1` was read as a time | Minutes need two digits, and unusual equal ones are refused |
| A range that only an old entry node accepts made new replicas fail the whole frame | They read it as 0.4.0 does; `CompiledJobTest` |
| During the upgrade, old and new replicas each use their own meaning of a range such as `DAY:store12`, so a count lies between the old wrong answer and the right one | Open until the last node is upgraded. A fix must put the meaning into every request that carries an expression: jobs, pages of breakdowns and blocks of exports |
