# A worn copy was replaced by a peer's worn copy, again and again

Status: fixed

- **Found by** the fault checker, with seed 5304.
- **How it showed.** 15 to 21 copies were replaced in a run. Each gateway's came 1, 2, 4, 8 and 16 s apart, and read no segment.
- **Cause.** A build first asks the other holders for their files, which have had the same writes.
- **Fix.** The request says how worn a copy may be: half as much as the asker's. A holder whose own is worn answers "later", so one builds from the replicas and the others take that.
- **Test.** `ServingCopiesTest.aWornCopyIsNotReplacedByAPeersThatIsAsWorn`
