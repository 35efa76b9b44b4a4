# Searches are slow or refused for two minutes after a restart

Status: open

- **Found by** the measurements of [text search](../text-search.md), with 20 million labels. No answer is wrong.
- **Cause.** A copy is saved without its indexes. Searches scan until one is built again, at 6 s for a million labels, and scans that do not fit the cores are refused.
- **Considered, not built.** Noting only which predicates had an index saves the first two scans, but not the build. Staying unready until the build ends would hold up all other queries after a full restart.
- **What a fix needs.** Segments' files are unlinked once they are mapped, and would have to be kept and checked. They name terms by id, and a saved copy gives later ids to other terms. So only segments that are wholly older than the saved dictionary may be taken up, and the rest indexed again.
- **Test.** `TextIndexHostTest.aStoreThatIsOpenedAgainHasItsIndexes`, expected to fail.
