# An interrupted `add-store` blocked every later cold start that lacked a replica

Status: fixed

- **Found by** an independent test of [the fix that caused it](added-store-missing-from-answers.md).
- **How it showed.** After a Ctrl-C in a short window, each cold start with one replica down served nothing, also after an override.
- **Cause.** Only the command removed its setting, and that setting made the roll call wait for every replica node.
- **Fix.** The setting names the new store's voters, and a majority of each shard of them is enough. Nodes that were removed do not count. Letting it lapse with its era [was a mistake](add-store-note-is-never-heeded.md).
- **Test.** `RollCallTest.anAdditionThatWasBrokenOffNeedsOnlyAMajorityOfItsNodes`
