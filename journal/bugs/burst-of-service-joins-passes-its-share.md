# A burst of joins with a hung SERVICE passed its client's share of memory

Status: fixed

- **Found by** repeating the suite on busy cores.
- **How it showed.** `GatewayMemoryTest.joinsWithAServiceThatNeverAnswersWaitOrAreRefused` failed in 3 runs of 7: an ordinary long answer got 429 for over a minute. On a gateway of 320 MB, 19 such joins held 159 MB, where about 9 should have been let in.
- **Cause.** A call checked its client's share as it began to wait, but counted against it only 100 ms later. All that began within that time found room. The first guess was the new order of the turn for memory, which was left as it is.
- **Fix.** A call that holds over 4 MiB counts from the start of its wait. So a client's large joins with a quick server are bounded by the share too, while they wait. Small calls are as before.
- **Test.** `OutsideWaitsTest.largeCallsThatBeginToWaitTogetherKeepToTheirClientsShare` failed without the fix. The test above is unchanged, and then passed 15 times in 15 on busy cores.
