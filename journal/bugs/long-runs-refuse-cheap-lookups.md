# Eight long queries made a replica refuse the cheap ones of their shape

Status: fixed

- **Found by** an independent test of load. It came in with replicas' refusals.
- **How it showed.** Beside eight runs with a popular constant, about half of the 11 ms look-ups of that shape got 429.
- **Cause.** A replica judged by the fragment, before it knew what the constants cost.
- **Fix.** A newcomer is tried for up to 100 ms, and sends no page meanwhile. Each loop allows one failed try a second, and refuses on arrival beyond that.
- **Test.** `OverloadedStoreTest.quickRunsOfAShapeThatIsBehindAreAnswered`
