# Refusals on a starved loop waited for the end of its turn

Status: fixed

- **Found by** `FeatureFaultsTest`, on five cores that it shared with builds.
- **How it showed.** Seven refusals of one gateway took 1.04 to 1.37 s. In those seconds its responses left in clumps, up to six in one millisecond and about 350 ms apart.
- **Cause.** Refusals were sent together at the end of the loop's turn, which [saves system time in a surge](../full-pools.md). A request may be refused until it is 0.75 s old, and the quarter second that is left does not cover a turn of 350 ms. This was read from the clients' record, and not from a trace.
- **Fix.** Only the refusal of a request under 20 ms old waits for others.
- **Test.** `PromptRefusalTest`.
