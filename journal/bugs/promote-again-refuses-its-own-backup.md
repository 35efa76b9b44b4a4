# An interrupted `promote` refused its own backup when it was run again

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The primary had restarted since the last backup. `promote DIR` was killed after it had fetched the last writes. Run again, it said that the folder was another cluster's, and neither site took writes.
- **Cause.** The last writes gave the standby the primary's new era, which the folder had not seen.
- **Fix.** `promote` passes over a folder that comes from the standby's primary's address, and ends in an earlier era at no later version than the standby holds. It says so.
- **Not changed.** `restore --follow` still stops at such a folder after 30 s, unless the backup is added to. With the same rule it would silently wait on the backup of a new cluster at the old address.
- **Test.** `PromotionTest.anInterruptedPromotionGoesOnWithABackupThatItHasOvertaken`.
