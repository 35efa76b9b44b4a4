# A rebuild needed a node that had been removed

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** "its address is not known", with no way round.
- **Cause.** The survey asked the nodes of split shards too.
- **Fix.** Such a node is asked, but need not answer.
- **Test.** `LostHistoryTest.aRebuildDoesNotNeedANodeThatLeftAfterASplit`. It failed on the code before the fix.
