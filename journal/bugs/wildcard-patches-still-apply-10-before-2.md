# A wildcard's patches applied 10 before 2 if anything else was listed

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** `load patch-*.rdfp fix.rdfp`, two wildcards, a wildcard of folders, and names like `part2of12` all brought deleted data back, with exit 0.
- **Cause.** A wildcard was recognised only if the whole list was sorted as text, after its folders had been expanded. Letters after a number were taken for a code.
- **Fix.** `PatchOrder` gets the command's own words, and splits a list that is not sorted into runs that start alike. Names that differ only in their numbers are counters. Refusing every list that is out of order was turned down, since `3 2 1` is a fair way to apply reversed patches.
- **Test.** `PatchOrderTest.onlyTheOrderOfAWildcardIsChanged`.
