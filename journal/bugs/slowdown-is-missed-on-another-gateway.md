# A slowdown was missed if the later calls went to another gateway

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** Ten calls at one gateway, a load, and ten far slower calls at another gave no slowdown.
- **Cause.** Only a series with calls from before a load noted it, and a series is one caller on one gateway.
- **Fix.** A new series begins with the latest load that it reads. The report drops a cause that lies before the name's first call anywhere.
- **Test.** `SlowedQueriesTest`
- **Left.** A new text, or a load that a restart has forgotten, is still not named as the cause there. The slowdown then shows after five minutes.
