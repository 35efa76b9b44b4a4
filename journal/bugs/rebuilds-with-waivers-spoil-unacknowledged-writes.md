# Several rebuilds in a row tore, doubled or lost an unacknowledged write

Status: fixed

- **Found by** the seeded simulation, during [an attempt that was withdrawn](rebuild-rests-on-one-replica.md).
- **How it showed.** In three of about 3,000 seeds. In one, a keyed repeat was acknowledged and its write was in no store. Those draws could not be had again, so a scratch workload aimed at their like: each commit reaches one replica of a shard, which the next rebuild leaves out. It failed 120 of 1,800 seeds.
- **Causes.** A rebuild's decision to drop a write was recorded nowhere, so the next one could decide otherwise for some of its shards, or for its key.

| Cause | Fix | Test in `LossScenesTest` |
|---|---|---|
| A replica that was left out showed the next rebuild a dropped write, or its key. | Dossiers keep each shard's `Gaps`. A rebuild disregards commits, keys and replicas in them. | `aWriteThatARebuildDropped…`, `norDoesItsKey` |
| The surviving log was from before the last rebuild, and had the write. | The ledger forgets such a log's commits, keys and shards. | `norDoesALogThatMissed…` |
| Only the surviving log still knew of a commit, and finished it in its own shards alone. | A rebuild reads that log's `RecoverableFiles`. | `aWriteThatOnlyTheSurvivingLog…` |
| A rebuild gave every node the key of a waived store's write, and its proof stayed with one store. | It hands the proofs to all nodes with its mark. | `theProofOfAWaivedStoresWrite…` |
| The same, after a cold start or an override had gone on without that replica. | Their gaps count too. | `norDoesOneThatAnOldLedger…` |
| A rebuild that found a held write's commit ended the hold, though its shard was waived and did not get it. | That hold stays. | `aHoldOutlivesAWaiverOfItsOwnStore` |
| A replica pulled a dropped commit from a peer before the ledger had told it the gaps. | It waits for them. | None: seen in one seed |

- **Wrong guesses.** Taking the old proofs of every dossier brought dropped writes back. Judging each of a write's versions by itself dropped writes that had been renumbered.
- **Measured.** Each test failed without the fixes. The aimed workload then failed 10 of 1,200 seeds: five, before its fix, by [a version given again](cold-start-gives-an-unheard-version-again.md), three by [a write found late](held-write-passes-a-later-one.md), and two in which a node also lost its disk between the rebuilds.
- **Cost.** A dossier grows by up to eight gaps a shard. A rebuild asks one member once more. The ledger's log has a new form of the rebuild command.
