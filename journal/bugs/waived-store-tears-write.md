# A write that only a waived store had applied stays there alone

Status: open

- **Found by** a tester of the ledger's fixes.
- **How it showed.** A write to two stores was never acknowledged, and only one had applied it. The ledger was lost, and rebuilt with `--waive` for that store. Once it was back, and after a second rebuild, it had its half and the other store had none.
- **Cause.** The first rebuild cannot know of the commit, unless a dossier has its proof, and the other store goes on. Its half then has no place in its order.
- **Considered, not built.** Keeping the staged half does not help, since applying it later could undo later writes. A replica cannot take back a commit. Refusing to waive while any write is in doubt would leave the operator with no way out.
- **Test.** `LedgerRebuildTest.aWriteThatOnlyAWaivedStoreAppliedComesBackWhole`, expected to fail.
