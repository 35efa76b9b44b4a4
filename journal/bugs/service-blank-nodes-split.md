# One blank node of an endpoint became several

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** One group of 450 came as 200, 200 and 50.
- **Cause.** Each batch of keys had an answer, and labels, of its own. The same held for what `LIMIT` or `UUID` chose.
- **Fix.** `ServiceCall` uses at most one such answer. It asks for the whole pattern, or else for all waiting keys at once.
- **Test.** `ServiceAsOneCallTest.aBlankNodeStaysOneNode`, `whatTheEndpointChoosesIsChosenOnce`
- **Notes.** If the pattern has over 250,000 solutions, or more than the endpoint gives, and a second answer is needed, the query is refused.
