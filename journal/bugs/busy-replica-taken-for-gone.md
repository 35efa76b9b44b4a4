# A busy replica that answered other event loops was taken for gone

Status: fixed

- **Found by** a run of the suite, where `ReplicaMemoryTest.manyReadersOfLongLiteralsAreAnsweredOrRefused` failed once.
- **How it showed.** One of 40 readers of 24 MB each got 503, "has gone silent", from a store whose only replica was running.
- **Cause.** Each loop of a gateway judged silence by its own replies. That failure did not repeat in over 20 tries, but a trace of the same load showed loops that heard nothing for up to 2.5 s, while others had a reply 17 ms before. The limit is 4 s. That this caused the one failure is an inference.
- **Fix.** A copy is given up only if no loop has heard from it. Choosing and hedging still go by each loop. If only one loop's connection hangs, its queries now wait for that connection to be dropped.
- **Test.** `ReplicasTest.aNodeThatAnswersAnotherLoopIsNotSilentToAll`
