# Patches with years in their names applied out of order

Status: fixed

- **Found by** tests of plain use, on the second fix of this rule.
- **How it showed.** Deleted triples came back, with exit 0. `01_2026-01-05`, `02_2025-12-30` went by year, which 5d7bee32 had right. Dates were missed in a dated folder, at the end of a zip's names, as `30Dec2025`, and beside one undated file.
- **Cause.** One pattern took any small number before a year for a month, and only a name's first date was read.
- **Fix.** `NameDates` gives every likely reading, and `NameOrder` refuses names whose readings disagree, from a wildcard too. A number before a year is a counter or a period, whichever leaves no gaps. The next outside test found that `019_2026-01-05` and evening times then passed for dates. So a date's gaps must be alike, and every name of its layout must have one. Names are still only a guess at what is meant; `H prev` is certain.
- **Test.** `NameOrderTest`.
