# A rebuild forgot the homes of empty graphs

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** A graph created in a private store went to the default one.
- **Cause.** Homes were found only from quads.
- **Fix.** Every replica node's dossier has all homes and claims. A change to them is noted before it is acknowledged, as an addition to the last whole copy.
- **Test.** `LostHistoryTest.homesWithoutQuadsAndClaimsOutliveARebuild`, for created and emptied graphs. It failed on the code before the fix.
- **Notes.** Cost: the first write to a graph waits for a dossier's sync, and each replica node keeps the graphs' names.
