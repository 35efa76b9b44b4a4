# Searches were slow or refused for two minutes after a restart

Status: fixed

- **Found by** the measurements of [text search](../text-search.md), with 20 million labels. No answer is wrong.
- **Cause.** A copy is saved without its indexes. Searches scan until one is built again, at 6 s for a million labels, and scans that do not fit the cores are refused.
- **Considered, not built.** Noting only which predicates had an index saves the first two scans, but not the build. Staying unready until the build ends would hold up all other queries after a full restart.
- **Fix.** Indexes are [saved with the copy](../warming-up.md#text-indexes). Their segments name terms by id, and a saved copy can give later ids to other terms. So a segment is read back only if the dictionary still gives its fingerprint.
- **Test.** `TextIndexHostTest.aStoreThatIsOpenedAgainHasItsIndexes`.
