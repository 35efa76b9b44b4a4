# Some patches with two likely orders were still applied in one

Status: fixed

- **Found by** reading what [two](some-patch-names-mislead.md) [earlier](dotted-patch-names-apply-out-of-order.md) fixes had left.
- **How it showed.** `drugs-13.1.2025` went before `drugs-12.6.2025`, as a date. A wildcard's `1.11 1.9` or `10a 9b` applied as listed.
- **Cause.** Only a `v` made a date doubtful. And a list whose names gave no order was trusted, although the shell had sorted it.
- **Fix.** Dotted, unpadded dates whose first numbers count up, and whose years never fall, may be versions, so they are refused if the two orders differ. A list that is sorted as text, against its numbers, is refused too. Only fractions such as `7.125 7.25 7.5`, where a counter would have skipped a hundred, still go as listed.
- **Tests.** `NameOrderTest.twoLikelyOrdersAreNone`, and `PatchOrderTest.aWildcardWhoseNamesMayMisleadIsRefused`.
