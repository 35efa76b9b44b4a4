# A restore gave up at a 429 after its upload

Status: fixed

- **Found by** tests of the operator's tools, in two of four restores of 20,000 predicates into a small node.
- **How it showed.** It exited 1 with "node-1 is catching up with the latest writes".
- **Cause.** By reading: the gateway was still taking in the restore's own wide commit, and the requests for the keys were not repeated. The outside test's run was not repeated.
- **Fix.** The steps after the load are tried five times, over 15 seconds.
- **Test.** `RestoredKeysTest.aRestoreGoesOnIfItsOwnLoadLeavesTheGatewayOverloaded`.
