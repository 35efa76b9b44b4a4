# A new or starved gateway let in ten seconds of work

Status: fixed

- **Found by** the fault checker, with seed 7101 and 400 writes a second on four cores.
- **How it showed.** 104 queries got 504 in 35 s. One gateway refused no query for three seconds, and they stood in its loops' queues for up to ten. The lanes had no timeout.
- **Cause.** A loop's wait was estimated from the time that ended fibers had held it. At first none has ended, and that time leaves out the loop's other work. The lanes' tests of a cold loop were not ported: `BriefWorkTest` drives only a store's and the commits' permits.
- **Fix.** `RunQueue` also looks at a client's eldest light fibers. Once they have stood for 250 ms, a newcomer is expected to wait as long, and up to four times that if few have ended meanwhile.
- **Test.** `RunQueueTest.aNewcomerExpectsToWaitLongerThanThoseThatStillDo`
- **Cost.** [The scheduler](../scheduler.md#a-second-look) has the figures.
