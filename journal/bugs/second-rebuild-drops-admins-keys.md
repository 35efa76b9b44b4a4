# The token of an earlier release's rebuild loses its keys at the next rebuild

Status: open

- **Found by** a tester of the fix that keeps old tokens' keys apart.
- **How it shows.** Rebuild, upgrade, a keyed write with the printed token, another rebuild: the repeat with the new token applies again.
- **Cause.** The old token names no maker, so its keys go with the name `admin`. The new one has the root token's.
- **Why it is open.** No fix was tried. The old token cannot be told from one that the first release made under that name, and sharing their keys would [drop writes](old-tokens-share-keys.md). A second alias in a key would do, and changes what the ledger is sent.
- **Test.** `LostHistoryTest.theTokenOfAnEarlierReleasesRebuildPassesItsKeysToTheNext`, expected to fail.
