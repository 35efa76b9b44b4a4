# Writes got 503 while voters opened a split shard's halves

Status: fixed

- **Found by** `FeatureFaultsTest` [on a slow host](../splits-on-slow-hosts.md).
- **How it showed.** For some seconds after a split, above all with one node down, writes got `WRITE_NOT_APPLIED`. One got `WRITE_OUTCOME_UNKNOWN`.
- **Cause.** Four places took a voter that answered, but was not ready, for one that was down. The gateway's probe did, and turned its 429s into "takes no writes just now". The ledger's leader, staging and confirmation did, so the writer gave up after 3 s. A voter that lagged beside a dead one had the same effect, and so did a lagging keeper of a store that a write only names.
- **Fix.** Such a voter is late. The probe counts it as present, and the writer outwaits it for up to 10 s, within the request's timeout. A half also opens sooner.
- **Test.** `UnreadyVoterScenesTest` and `ReplicaCensusTest`.
