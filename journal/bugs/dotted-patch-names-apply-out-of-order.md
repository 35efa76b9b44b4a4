# Patches with dotted numbers applied out of order

Status: fixed

- **Found by** tests of the second fix.
- **How it showed.** `2026.10.1` applied before `2026.9.30`, and a wildcard's `v1.10` before `v1.8`. One file with no number kept a zip from being sorted.
- **Cause.** Names of one length were taken for hexadecimal, and any dotted number for a possible fraction.
- **Fix.** Only names of one layout go as text. Three dotted parts, or a last part that ends in zero, show a counter. A zip's numbered files are sorted among themselves. **Left:** a list such as `1.11 1.9`, with no `1.10`, may be fractions in order, and applies as it is listed.
- **Test.** `PatchOrderTest`, and `PatchesTest.thePatchesOfAnArchiveGoByTheirNumbers`.
