# A shard past 60% of its disk cannot be split

Status: open

- **Found by** the author of [the fix for smaller ones](large-shard-cannot-be-split.md).
- **How it showed.** `cluster status` says that its nodes have no room. With no spare node, the bound is 44%.
- **Cause.** A half is written beside the whole, on the same disk.
- **What was tried.** Writing the halves in turns moved the bound. Going further needs a half that is sent straight to another node.
- **Test.** `SharderTest.soIsOneThatFillsThreeQuarters`, expected to fail.
