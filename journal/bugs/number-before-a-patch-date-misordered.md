# A number before a patch's date was taken into the date

Status: fixed

- **Found by** tests of [the new grammar of dates](rare-patch-dates-misordered.md), which had caused it.
- **How it showed.** `site01_12192025`, `v1.2.20072025` and `1203_19062026` applied out of order on a 19th or 20th, and a deleted value stayed. `chembl_33_27-04-2024` was refused in a monthly series. `trial2024_01072025` had been wrong before too.
- **Cause.** A date could start before a gap and end amid eight digits, as `01_12`, `1920` and a time of `25`. The leftmost match won.
- **Fix.** No date reaches across a gap into digits that are a whole date. A number before a date casts doubt only if the same sign joins them all.
- **Costs.** Of the outside test's 67,290 series, a few that loaded before the new grammar are refused, most of them like `06-02_2025`, `07-01_2025`, which can be dates or counters.
- **Test.** `NameOrderTest.aSeriesHasOneOrderInAnyFolderAndArchive`.
