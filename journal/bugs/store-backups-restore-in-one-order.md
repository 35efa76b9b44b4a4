# Backups of single stores did not restore in any order

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Store a had a graph that was older than b's claim on its prefix. After `restore --store b`, a's own backup was refused.
- **Cause.** A restore [places other stores' names](restore-store-by-store-refused.md) before it claims a prefix, but a backup of one store had none of them.
- **Fix.** It now lists those that are under its prefixes. Such a backup has format 5; any other keeps its format.
- **Test.** `GraphHomesTest.backupsOfSingleStoresAreRestoredThoughEachHasAGraphUnderTheOthersPrefix`
- **Notes.** A backup lacks those names if an earlier release took it, or a token that may not read the other store. Then that store is restored first, or its graphs are created first. A restore cannot take a name back from a prefix, since a graph's home changes only when its store is emptied.
