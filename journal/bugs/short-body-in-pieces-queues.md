# A short body that came after its head queued before it was judged

Status: fixed

- **Found by** CI, in which `JudgedOnArrivalTest` failed once.
- **How it showed.** A request of three bytes had waited 0.4 ms in its loop's queue before admission saw it. On a starved gateway that wait is seconds, after which a refusal is late.
- **Cause.** A body that is not there in one piece is spooled. Both the spooling and the reading back gave up the loop once a slice was over, however short the body. The test met that only if a step took over half a millisecond.
- **Fix.** `Spool.breathe` gives up the loop only for a text that is not short.
- **Test.** `JudgedOnArrivalTest` now outlasts its slice before it reads, and has a chunked body too. Both cases failed without the fix.
- **Cost.** None measured. A body of 16 KiB at most is copied in one step, as it is when it comes with its head.
