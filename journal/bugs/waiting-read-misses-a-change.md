# A waiting read slept through a write, or through the passing of time

Status: fixed

- **Found by** a tester of waiting reads.
- **How it showed.** With `reuse-snapshots`, 10 of 24 forwarded reads were held for their whole wait after the write that changed them. A `DESCRIBE` with `NOW()` never ran again unless something was written.
- **Cause.** The watch began at the newest version that the gateway had heard of, but the answer came from another gateway's older snapshot. And a description was watched as a scan of all quads, which depends on the data alone.
- **Fix.** One method now builds every such watch. It begins no later than the answer's version, and takes from the query itself whether time matters. Running again whenever the answer is older was ruled out: under steady writes every forwarded panel would run three times a second.
- **Test.** `OlderAnswerTest`, and `ConditionalReadsTest.aDescriptionThatDependsOnTheTimeRunsAgainWithNoWrite`.
