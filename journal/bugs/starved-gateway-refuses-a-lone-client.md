# A starved gateway refuses its only client

Status: open

- **Found by** the check of the release archive, which ran two clusters of three nodes on the same four cores.
- **How it shows.** Just after a load of the real drug data, one client sent one query at a time, with no `timeout`. One got 429, "too many slow requests are waiting". The other cluster answered all 270. An earlier run on eight crowded cores also had one 429 in one of its two clusters, whose text was not kept. No answer was wrong.
- **Cause.** It was read from the code, and not traced. With one request in hand, `SlowCheck.judge` can give that refusal only through `RunQueue.isStarvedFor`: the loop has had its core for under half of the time, and some work is late. That may be work for other nodes, of which the client knows nothing. Serving copies had just been built.
- **Test.** There is none. It was found too late for a change to admission.
