# A client whose queries were refused had its writes refused too

Status: fixed

- **Found by** a reading of the code.
- **How it showed.** One node on two cores, with a peak of 4,100 queries a second, was offered 12,000 and 600 writes. It refused 72% and 78% of the writes in two runs.
- **Cause.** `ClientQueues` shed a client's writes in proportion to its queries, lest [they crowd those out](../scheduler.md#wrong-guesses).
- **Fix.** That rule is gone. A first fix had only raised its floor, from 20 a second to 100. Writes are now refused by their own queues alone: 13% in the same run.
- **Cost.** A surge of both has fewer queries served: 2,140 a second against 1,500 and 2,630, and at twice that load 2,400 against 2,850. One run each, on a shared machine. On eight cores, `bench surge` at twice the peak served 16,400 to 20,600 a second, against 26,400 and 27,700 for 0.4.0. Other changes lie between those, but this one is the likeliest cause.
- **Test.** `ClientQueuesTest.aFastWriterIsNotRefusedForItsQueries`. It replaces the tests of the removed rule, and sends the same 3,000 writes through `Job`, with no time between them.
