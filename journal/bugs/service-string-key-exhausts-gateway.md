# A long answer to a string key ended the gateway

Status: fixed

- **Found by** tests of the changes to queries and files, on the first fix.
- **How it showed.** A SERVICE join on one string, with 1,210,000 solutions, ended a node with a heap of 280 MB.
- **Cause.** The fix that sends strings in both spellings remembered every solution, on no account, to drop the repeats.
- **Fix.** It remembers the first 2,000. If one of them is repeated in a longer answer, the endpoint is asked again in one spelling. Booking the map instead would have refused a query that 0.4.0 answered.
- **Test.** `ServiceAsOneCallTest.aLongAnswerToAStringKeyHasEachSolutionOnce`.
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
