# A write that a query saw, and that a forced start loses

**The problem.** An entry takes effect once half of the stores hold it, whichever those are. A serving copy, a view or a mirror then shows the write, even if its own store B has not got it. If the ledger loses its disks, and a start is forced without the stores that hold the entry, the write is gone. It was never acknowledged.

[An earlier proof](bugs/waived-store-alone-kept-anothers-change.md) shows that no rule of recovery can keep it. That holds. But the proof takes for granted that the query saw the write, so it does not show that no fix is possible. Had B held the entry first, a forced start would either hear B and keep the write, or waive B and fence it later.

None of the designs below was built or timed. Their costs come from reading the code.

| Design | What it needs | What it costs | Does it fix the bug? |
|---|---|---|---|
| An entry takes effect only once its own stores hold it | A new rule for settling, and an entry that voids a write whose store does not answer | One dead or slow store holds up every write until that entry has settled. A cold start must then decide the same way without it. | Yes |
| A query waits until each store that it reads holds its snapshot's last write | Each store's held version in every answer to a round, on both routes. A check before a copy, table, view, mirror or the cache answers. A new level. | Only the leader knows what a store holds, so these queries depend on it, which none does today. A query waits for the keepers of each store that was just written to. If a store dies amid a write, copies cannot answer for it until it returns. | Yes |
| A returning keeper fences every store that its lost entries name, as it does for drops | A few lines in `LostDrops` | A healthy store stops, hours after the forced start, for any write that was under way when the ledger was lost. | No. Queries miss the write until the keeper returns. It only ends up in a patch. |

**Decision.** The second is the fix to build, if one is wanted. It is not small, and it trades away what serving copies are for: today they answer while a store is down, and without the leader. Under steady writes a store nearly always dies amid one, so each such death would then fail that store's queries. The bug takes the loss of all the ledger's disks, a store that is down amid a write, and an operator's waiver of every store that has the entry. The third is small, but was not tried, since it stops healthy stores and the write still vanishes.

So the bug stays open, and `LoneWitnessTest.sinceAQuerySawThatWriteItComesBackWithTheWaivedStore` is expected to fail. With either fix, that test's query would no longer see the write, and the test would have to require just that.
