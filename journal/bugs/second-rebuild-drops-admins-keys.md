# The token of an earlier release's rebuild lost its keys at the next rebuild

Status: fixed

- **Found by** an independent test of the fix that keeps old tokens' keys apart.
- **How it showed.** Rebuild, upgrade, a keyed write with the printed token, another rebuild: the repeat with the new token applied again.
- **Cause.** The old token names no maker, so its keys go with the name `admin`. The new one had only the root token's.
- **Fix.** The printed token also has the keys of its name, as any token does. They take the place of the alias for its identity, under which no release can have recorded one of its keys.
- **Test.** `LostHistoryTest.theTokenOfAnEarlierReleasesRebuildPassesItsKeysToTheNext`, which was expected to fail.
