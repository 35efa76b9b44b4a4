# Patches with other forms of date applied out of order

Status: fixed

- **Found by** tests of the changes to queries and patches.
- **How it showed.** `30-Dec-2024`, `30122024`, `11-2024` and `site1_30-12-2024` went as counters, and a wildcard put `patch` after `patch-2`. Dates with two readings kept a wildcard's order, which was neither.
- **Cause.** [Only one form](folder-applies-a-follow-up-patch-first.md) was read as a date, and lists were split into series by whole names.
- **Fix.** `NameOrder` reads these forms, and lists use its stems. A list that no reading gives is refused. A year of two digits is still a counter, since `26-12-30` is a date either way.
- **Test.** `PatchOrderTest`.
