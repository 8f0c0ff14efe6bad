# Tag ranges select the tags of their form

**Problem.** A tag range took every name between its bounds, with runs of digits as numbers. In trials, without an error:

| Range | Selected wrongly |
|---|---|
| `age:25 TO ages:34`, `25 TO age:34` | A 70-year-old; a 20-year-old |
| `visited:2026-12-11 TO visited:sports:2027-01-09` | 816,973 users instead of 708,337 |
| `s:0.5 TO s:0.75` | 0.25 and 0.9 |
| `value:25 TO value:34` | Omitted `value:34.0`; likewise the last day of a range over timestamps |

The manual also warned that a month's tag lies inside a range of days.

| Option | Verdict |
|---|---|
| Read fractions and minus signs as numbers | Right for amounts, but `app:5.1 TO app:5.9` would silently gain `app:5.10`. A name does not say which it is |
| Fail if a range holds a tag of another form near its bounds | Changes no selection, so old logs need nothing. But with cents, every integer bound has such a neighbor, and with timestamps no bound works |
| Select only tags of exactly the bounds' form | Silently loses `age:65+`, `spend:9.99` and the timestamps of a range of days |
| **Bounds must share a form; tags must start with it, and compare at its precision** | Gives the right answer for whole bounds over fractions, times, months and days. Only what is ambiguous as written is refused |

A bound with one decimal point is refused, since it is the ambiguous case. Versions remain possible with three parts, because a tag may omit trailing parts and a time of day:
`5.1` is `5.1.0`, and an import writes midnight as a plain date. I first required all of the bounds' numbers, which dropped exactly those tags.

The skip list of names keeps its order. A range scans the same stretch, extended by the names that continue its last number, and tests each name's form in one pass over its bytes. I did not measure that test.

**Dates as spreadsheets write them.** `d:1/1/2027 TO d:1/31/2027` selected `d:1/9/2026`. Reordering the numbers would need to know whether the day or the month is first, so bounds that differ in a date
with its year last are refused.

**Still open.** `ios:15 TO ios:17` omits `ios:17.1`, as it would an amount.

**Thousands separators.** `spend:1,500` counted as 1.5, so `spend:1 TO spend:10` had it and `spend:1000 TO spend:2000` did not.

| Option | Verdict |
|---|---|
| Select no name with such a comma | Still missing from the range where it belongs |
| Remove the separators in an import | Renames released tags, and would join the list `101,102` |
| Refuse such cells | Labels such as `income:50,000` could not be loaded at all |
| **Read a comma before three digits as thousands, as an import already does for `25,000`** | A German `1,500` for 1.5 is now the misread one; it needs three decimal places, which amounts lack |

Such a name sorts by its first group, so a range that reaches 1,000 scans from 1 on, and compares each name without its separators. Ranges of dates scan what they did.

**Old logs.** A save holds its expression as text, and a log entry does not name its format. A new variant of the operation would have doubled every `instanceof Save`. So a new save
whose meaning differs between the two readings starts with a control character, and text without it is read as before.

## One varying field

The list of refused spellings failed a second time ([the bug](bugs/tag-range-varies-every-number.md)). Now a grammar says what may span several numbers: a day, a period, a time, a version or a bucket.
Everything else is one integer between literal text, and is refused if another number could belong to it. An unknown spelling so gives an error instead of a wrong count.

| Question | Choice | Other option |
|---|---|---|
| Is a common numbered suffix always literal? | Only after a colon or a whole day, and not after a year | Always: `S01E01 TO S03E01`, `year=2027/month=1/day=9` and `1,000,000 TO 2,000,000` were right in 0.4.0, and would silently have shrunk |
| `age:18-24 TO age:35-44` differs in two numbers | A bucket is a field if its four ends ascend | Refusing it breaks the commonest attribute |
| `Q1-2026 TO Q4-2026` has one literal reading | Refused, as the manual promised | Accepting it would work until the first window across a year |
| A number after a day, as in `2027-01-01_12` | Refused: an hour or a store. After a colon it is literal, unless it is 0 | I first refused only a separator and two digits. That was a list of spellings again: a tester's `/hour=00`, `_0000` and `_h00` silently gave 8 hours for 169 |

Still misread, since no structure tells them apart: a month after a year and `_` against a store's number (`2025_12`), and a year of two digits after one number (`Q2-26 TO Q2-27`).
