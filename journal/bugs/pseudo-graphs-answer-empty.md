# Other engines' pseudo-graphs matched nothing

Status: fixed

- **Found by** tests of stock clients.
- **How it showed.** `GRAPH <urn:x-arq:UnionGraph>` was empty, so a clean-up deleted data that was in use.
- **Cause.** Only a query's default graphs were checked, Jena's names were missing, and a graph that merely had a home passed.
- **Fix.** `PseudoGraphs` checks datasets, `GRAPH`, constants given to a graph's variable, and the graphs that updates, patches and loads remove or copy from. A name is ordinary while its graph holds a triple. Giving the names their engines' meanings was turned down: released clusters may hold real graphs of those names. `DROP SILENT` stays silent, since clients begin a replacement with it. Cost: a pseudo-graph beside a real graph in `FROM` is now refused too.
- **Test.** `ReadParametersTest.anotherEnginesNameForAllItsDataIsRefusedUnlessAGraphHasIt` and `PatchesTest.aDeletionFromAnotherEnginesDefaultGraphIsRefused`.
