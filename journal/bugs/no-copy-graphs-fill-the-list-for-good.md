# A `--no-copy` store filled the list of graphs for good

Status: fixed

- **Found by** tests of [concealed names](../concealed-names.md), before their release.
- **How it showed.** After 250,000 patients' graphs under one prefix, no store could get a new graph, even after a claim.
- **Cause.** Digests show no prefix, and a claim cannot take them off the list.
- **Fix.** Once the list is half full, each writer samples the new names of such a store, and claims their prefixes. So the digests stop growing while there is room.
- **Test.** `ConcealedNamesTest.manyDigestsLeadToAPrefixWhileTheListHasRoom`
- **Notes.** Cost: about 126,000 digests stay listed, and the prefix is claimed sooner than it was. Taking digests off the list would need backups and standbys to hear of that too.
