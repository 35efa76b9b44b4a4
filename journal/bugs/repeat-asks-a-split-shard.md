# A repeat of a keyed write could stay unknown after a split

Status: fixed

- **Found by** reading the code.
- **How it showed.** Only in the code and in the test: the ledger sent the repeat to the voters of the split shard, whose folders are deleted.
- **Cause.** A shard that was split before its voters had reported a commit stayed unconfirmed for good.
- **Fix.** The ledger names the shard's heirs, and only those that have yet to confirm the commit.
- **Test.** `LedgerStateTest.aRepeatOfAKeyAsksTheHeirsOfASplitShard`. It failed before the fix.
