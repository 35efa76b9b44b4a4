# A zip's patches of one number were reordered

Status: fixed

- **Found by** tests of the changes to queries and files, as a lead.
- **How it showed.** A zip with `2027-01-09-delete.rdfp` and then `2027-01-09-add.rdfp` applied the addition first, so a triple in both was lost.
- **Cause.** The fix for numbered patches sorted an archive's files by their whole names.
- **Fix.** Words after the last number do not count, so such files keep the archive's order.
- **Test.** `PatchesTest.anArchivesPatchesOfOneNumberKeepTheirOrder`.
