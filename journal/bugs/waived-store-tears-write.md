# A write that only a waived store had applied stayed there alone

Status: fixed

- **Found by** an independent test of the ledger's fixes.
- **How it showed.** A write to two stores was never acknowledged, and only one had applied it. The ledger was lost, and rebuilt with `--waive` for that store. Once it was back, and after a second rebuild, it had its half and the other store had none.
- **Cause.** The first rebuild cannot know of the commit. The other store went on, and dropped its staged half.
- **Fix.** A staged batch names its write's stores, and a write to several is always staged. Before a store goes on beside a waived one, the ledger holds each undecided write that they share: the batch is kept, and nothing may read or write its subjects and predicates. The rebuild that finds its commit applies it last, which then equals applying it in its turn. In the other direction, a returning store is not readmitted while it lacks a write that another has applied, and logs from before a waiver are not trimmed.
- **Test.** `LedgerRebuildTest.aWriteThatOnlyAWaivedStoreAppliedComesBackWhole`, which was expected to fail; `LostHistoryTest.aQueryWaitsForAWaivedStoreOnlyWhereItSharesAnUndecidedWrite`; and `RandomFaultsTest`, which fails without the holds.
- **Notes.** Applying the half late with no hold could undo later writes. The simulation then showed three mistakes in the fix: a held write was applied twice after two rebuilds, a returning store was not asked about existing holds, and two readmissions ran at once. Not covered: every voter that staged the half loses its disk during the waiver, or the shard that has the only proof is split or moved during it. Cost: a busy gateway's small writes to several stores are staged again, which is one more sync on each shard, and [takes 41% off the stand-in's peak](../cost-of-fixes.md). Ledger format 5, staging log 4.
