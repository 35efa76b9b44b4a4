# A promotion left out intact writes, and exited with 0

Status: fixed

- **Found by** tests of backups.
- **How it showed.** One bit was flipped in a batch that the standby had long applied. Its restarted follower waited for ever, and `promote` ended with 3 of 53 writes.
- **Cause.** A reader began at a file's first batch and could not pass a damaged one. `promote` took any damage in the last file for a cut end, and went on.
- **Fix.** A reader that does not need a damaged batch looks for the next gzip member whose first line names a version that it has. `promote` applies what is whole, then stops at any damage and names the versions that it cannot read. A follower exits once a failure that waiting does not mend has lasted 30 s, unless a new base is being written or the standby still advances.
- **Test.** `DamagedBackupTest`, and `StandbyTest.aPromotionStopsAfterWhatIsWholeOfACopyThatBrokeOff`.
- **Cost.** A cut end now takes a second `promote`, without the folder. A follower of a copied folder exits if the copy stays incomplete for 30 s.
- **Not chosen.** Waiting for as long as a backup holds the folder's lock: probing that lock can make a starting backup fail.
