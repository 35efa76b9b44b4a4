# Writes to other graphs made an update fail all its attempts

Status: fixed

Found by an independent test. An update of one graph got 503 while another store took many triples of the same predicate.

**Cause.** A read older than the ledger's window was judged by its predicate alone. A wide load conflicted with every read.

**Fix.** `ChangedPlaces` keeps the last version that changed each store and each of 16,384 buckets of graphs, and a read of one graph says where that lived. The ledger starts these tables at the first command of the new kind, so members agree whichever old snapshot they begin with, and old entries keep their verdicts.

**Test.** `RecentWritesTest`; the script showed the bug on release 0.2.0.

A read of all graphs that is older than the window is still judged by predicate: it does read every store.
