# Some patches' names were taken for what they are not

Status: fixed

- **Found by** fuzzers of [the grammar of dates](rare-patch-dates-misordered.md), one of them independent.
- **How it showed.** The versions `v12.6.2025`, `v13.1.2025` went as dates. `12-30`, `01-02` went as counters, as did `31OctT0341`.
- **Cause.** Such names are valid both ways, and the grammar chose one.
- **Fix.** Only a year of four digits makes a date that reorders names. The rules that ordered other dates are gone: those now only put the written order in doubt, and the load is refused. So does a `v` or `release` before an unpadded date, and so do months' names in only some files or in folders.
- **Cost.** Padded pairs with gaps, such as `01-05`, `02-03`, are refused even if they are counters. Pairs that count up are not. In 300 random series of each of 59 forms, none applied out of order. Of those that 0.5.0 ordered rightly, none with counters or a date of a whole year is now refused, but for 2 of the 300 that were times in a dated folder.
- **Rejected.** Refusing all but counters and ISO dates would be far less code, but the manual of 0.5.0 promises the calendar's order for any date with a whole year. For that reason `drugs-13.1.2025` is still a date.
- **Tests.** `NameOrderTest`, with random series in twelve forms that lack a whole year, and `PatchOrderTest`.
