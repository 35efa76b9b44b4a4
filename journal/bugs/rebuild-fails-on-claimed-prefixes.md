# A rebuild could not finish with many graphs under one site

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Every try failed on overlapping prefixes.
- **Cause.** Each shard worked prefixes out anew, knowing no other store.
- **Fix.** The dossier's claims count, and worked-out ones only if no node has a dossier.
- **Test.** `FoundGraphsTest.prefixesThatAShardWorkedOutGiveWayToTheNotedOnes`. It failed with the rule taken out.
- **Notes.** A cluster whose ledger is lost before this release has once run on it has no dossier, and can still meet the overlap.
