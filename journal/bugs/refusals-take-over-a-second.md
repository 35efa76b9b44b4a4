# On a cold or starved gateway, a 429 took over a second

Status: fixed

- **Found by** the fault checker, once it held refusals to the manual's second.
- **How it showed.** In seed 9403, 14 of 1,724 refusals took 1.0 to 1.2 s, all just after the load began. Seeds 9705 and 9906 had about 70 each, of up to 1.4 s.
- **Cause.** A request's age counted from when its loop read it, and it could be refused until that age was a full second.
- **Fix.** The age includes the time for which the loop, or the one that accepted the connection, may have been blind (`LoopLag`). No request is refused past 0.75 s. Seed 9403 then had none of 4,388 over a second.
- **Test.** `CallTest.aRequestThatWaitedForAStalledLoopIsTooOldToRefuse`
- **Cost.** More requests are too old to refuse, and on a badly starved gateway those may time out: see cold-start-gives-timeouts. A waiter is refused after 0.6 s, not 0.7.
