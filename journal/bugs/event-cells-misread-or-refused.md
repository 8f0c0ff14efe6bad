# Times, numbers and fields were misread, and ordinary ones were refused

**Found by:** Independent testers (models), areas `files`, `services` and `connectors`.

| Symptom | Cause | Fix |
|---|---|---|
| `1.79954E+12` put an order on the next day | The exponent was expanded before the time was parsed | A time is accepted only if both ends of its rounding interval have one date |
| `2027010923` became a day in 2034 | Any 10 digits were Unix seconds | Refused if they are also yyyyMMddHH or yyMMddHHmm |
| A local time in Parquet's INT96 moved to the day before | It always got a `Z` | Unless `parquet-mr` wrote it, the command marks it as "UTC or local", and the node needs both to have one date |
| `#VALUE!` as a time skipped its row | Only number columns refused it | Every column of an event does. The response counts the rows that are skipped |
| A list of UINT32 gave negative tags | Only a plain column knew its sign | The list takes it from its items |
| Kafka read the ignored `@version` as `version` | Names were matched before `--ignore-field` | An ignored field is read only if an option has exactly its name |
| Microseconds, `Europe/Berlin`, `2027/01/09` and others were refused | One pattern | `EventTimes` takes each layout with the year first or a month's name |
| `NA` as an amount was refused | Numbers had the markers of tags | Numbers and times have more |
| `event=product_removed` was refused as a removal | Events had the rules of change logs | A value with a word that such logs do not use names an event |
| A generated client's `id_column=user_id` was refused with `format=ids` | The API description declared a default that differs from absence | It declares none, and formats without columns ignore that value |

**Wrong guess.** Refusing every exponent with fewer digits than the time needs looked simplest. But Java prints the exact 1799535000 as `1.799535E9`, and most rounded times are far from midnight.
Reading the zone of INT96 from `ARROW:schema` needs a FlatBuffers parser, and covers only one writer.

**Cost.** Up to 2% of the Unix times in seconds from 2032 on are refused, and need milliseconds or ISO 8601. A node of 0.4.0 refuses the command's INT96 times.
3 million events with string IDs and ISO times took 3.9 to 7.0 s, and 4.9 to 6.9 s with 0.4.0, in eight imports each on a busy machine.

**Test.** `EventTimesTest`, `CellReadingsTest`, `RowRecordsTest`, `TableImportTest.readsTheItemsOfAnUnsignedListWithoutASign` and `refusesAnInt96TimeWhoseDateDependsOnItsUnknownZone`.
