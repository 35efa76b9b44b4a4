# An upgrade replayed refused commands under new rules

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Refused tokens took versions, and a store never came back.
- **Cause.** A limit was raised, and logged commands are decided again at each replay.
- **Fix.** `LedgerState.replay` judges entries before the first era by the rules of their format. A log that began in format 1 says so in its name.
- **Test.** `LedgerStateTest.anEarlierReleasesEntriesAreJudgedByItsOwnLimits`. It failed with the rule taken out.
