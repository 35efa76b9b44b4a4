# A test of a replica's refusals failed when its gateways waited behind that replica

Status: fixed

- **Found by** repeating the suite on busy cores.
- **How it showed.** `OverloadedStoreTest.aReplicaThatIsBehindWithManyShapesRefusesAnother` saw only timeouts for 10 s, in 3 runs of 24.
- **Cause.** The test's. Each query is meant to come from a gateway of its own, but all ran on the replica's one loop, which wakes its eldest fibers first. A trace showed that the replica saw that it was behind, while seconds passed between a newcomer's requests to its two copies. A first guess, that starved runs were taken for idle ones and no longer counted, was wrong: 24 or more counted.
- **Fix.** The test's gateways have a loop of their own. Its limits and work are unchanged. A real node with both roles shares its loops too. There the gateway's lanes, which this test leaves out, are meant to refuse first; that was not measured.
- **Test.** The same one passed 20 times in 20, at the first or second newcomer. With `Backlog`'s two rules taken out, all four tests of the class fail.
