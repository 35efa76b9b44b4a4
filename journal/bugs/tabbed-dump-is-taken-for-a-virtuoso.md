# A dump with tabs was taken for a Virtuoso

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** An application streamed 1,500 triples with tabs and no date. Both a refresh and `LOAD` refused them for good. It was never released.
- **Cause.** [The fix for a Virtuoso behind a proxy](proxied-virtuoso-dump-is-cut.md) took the layout alone for proof.
- **Fix.** Where the layout is the only sign, the count must also be that of a likely limit: a round number, or one more.
- **Test.** `WholeSourcesTest.tabsAloneRefuseAFileOnlyWhereItEndsAtALikelyLimit`
- **Left.** Such a file is still refused at about one size in a hundred. A Virtuoso with a limit such as 1,234, behind a proxy that hides its path, its name and its headers, is no longer noticed.
