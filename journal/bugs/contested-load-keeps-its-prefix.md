# A load that claimed its prefix ahead of a rival keeps it if it fails

Status: open

- **Found by** the author of that fix.
- **How it showed.** A load of over 250,000 graphs, beside new graphs of another store under its prefix, fails in the last moment of its commit. No triple is loaded, but the prefix is its store's.
- **Cause.** [It commits the claim first](wide-load-starves-beside-new-graphs.md), since it could otherwise never commit.
- **What was tried.** Committing both at once starved the load. It needs a claim that the catalog only announces, as it does names, and behind which rivals wait.
- **Test.** `WideDataTest.andKeepsNoPrefixIfItThenFails`, expected to fail.
