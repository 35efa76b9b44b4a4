# Some patches' names are taken for what they are not

Status: open

- **Found by** fuzzers of [the grammar of dates](rare-patch-dates-misordered.md), a developer's and a tester's.
- **How it shows.** The versions `v12.6.2025`, `v13.1.2025` go as dates. `12-30`, `01-02` go as counters, as do `31OctT0341` and, now and then, `26-11-25024247`. Of the tester's 67,290 series, three are wrong, all of the first kind.
- **Cause.** The first two are valid both ways, and nothing in the names says which is meant. In the others a time is attached to a month's name, or to a year of two digits.
- **What was tried.** Nothing for these. To refuse the first two would refuse ordinary dates and counters too. `H prev` headers give the right order.
- **Test.** `NameOrderTest.aVersionThatIsAValidDateIsNotReordered`, expected to fail.
