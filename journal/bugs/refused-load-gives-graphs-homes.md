# A refused load gave 6,000 graphs a home

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** After `WRITE_NOT_APPLIED`, the names lived in the store of the load for good.
- **Cause.** A load with over 256 KiB of names committed them before itself.
- **Fix.** Up to 9 MiB of new graphs now go in the load's own record. Cost: gateways apply that record in one go. [More names than that](failed-load-keeps-names.md) are announced first.
- **Test.** `GraphHomesTest.aWideLoadThatIsRefusedGivesNoGraphAHome`.
