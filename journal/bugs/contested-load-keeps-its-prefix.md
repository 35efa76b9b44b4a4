# A load that claimed its prefix ahead of a rival kept it if it failed

Status: fixed

- **Found by** the author of that fix.
- **How it showed.** A load of over 250,000 graphs, beside new graphs of another store under its prefix, failed in the last moment of its commit. No triple was loaded, but the prefix was its store's.
- **Cause.** [It committed the claim first](wide-load-starves-beside-new-graphs.md), since the ledger could not tell whether a rival's newest graph was one of the load's.
- **Fix.** Such a load now sends the ledger a Bloom filter of its graphs, folded to 2 MiB. The ledger refuses it only for a rival's graph that may be among them. So the claim commits with the load again, and no rival waits.
- **Not chosen.** An announced claim behind which rivals wait. It needs an expiry for a gateway that dies, and holds up another store's writes.
- **Cost.** 2 MiB in the ledger's log for each further try of such a load.
- **Test.** `WideDataTest.andKeepsNoPrefixIfThatTakesOneOfItsGraphsInTheLastMoment`.
