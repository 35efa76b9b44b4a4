# A backup of a standby kept keys that the standby had given up

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The primary dropped a store, which freed a write's key. A cluster that was restored from a growing backup of its standby answered the resent write with 200, and did not apply it.
- **Cause.** A standby that is given a whole version forgets all its keys, and its change stream did not say so. The backup only added to its own.
- **Fix.** From level 3, that step's commit notes its version in the catalog, by the same test with which the ledger forgets the keys. `/changes` gives it in `Hindsight-Keys-Ended`, and a backup that is not yet past it takes a new base, with the keys as they are then.
- **Not chosen.** A gap in the stream would stop other readers, for whom it is whole.
- **Cost.** One more base for each gap of the primary.
- **Test.** `RestoredKeysTest.andSoItDoesAfterARestoreFromABackupOfTheStandby`.
