# An update that read graphs' names missed one made meanwhile

Status: fixed

Found by an independent test. Two updates that each made a graph only if there was none both made theirs.

**Cause.** `GRAPH ?g { }` took the names from the catalog, and noted only its probes as reads.

**Fix.** The operator that takes the names notes that it has.

**Test.** `GraphRacesTest.anUpdateThatReadsTheNamesOfGraphsSeesANewOne`.

**Siblings,** tried later on a real cluster. With `GRAPH ?g { OPTIONAL { … } }`, one of two rivals won in each of 20 rounds.
