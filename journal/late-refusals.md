# Refusing a request that was let in

## The problem

A request was judged only while under 0.75 s old, so that every 429 came within a second. Whatever the forecast missed then ended in 504: a new shape, a view's fill, a stalled ledger, a rival on another gateway, a starved loop. Each had its own known issue. A 504 tells the client to raise its `timeout`, which is the wrong advice, and the doomed work kept others from ending.

## The decision

The quick judgement is unchanged. After it, a request is refused only if it cannot end in time. [Admission control](../docs/design/admission.md#after-admission) has the rules.

- **One clock** (`Waits`) counts the time that a request loses to others. A new kind of wait needs only `Congestion.waitForOthers`.
- **One test** (`LoadShedder.isHopeless`) serves all queues and heavy runs. It trusts an estimate more as the request ages, since an early slowdown often passes.
- **The clock alone is the last judgement,** at seven eighths of the `timeout`. That 429 is hardly quicker than the 504 was, only true. So the fault checker still fails every 429 that takes over a second.

## Figures

One gateway of two loops and one replica, on five shared cores, with answers checked. One run each.

| Answered, and timed out | Before | After | Refused after a wait |
|---|---|---|---:|
| 22 queries of a new shape at once, each 1.4 s, with `timeout=6` | 0, 3 | 2, 0 | 4 |
| 100 such queries of 2 s, which are predicted to be light | 0, 28 | 0, 0 | 23 |
| Heavy queries at four times what the replica can do | 31, 73 | 45, 0 | At least 27 |

So a large burst that gives no warning still has none answered.

## What it costs

- A 429 can now come after more than a second. A client's later heavy queries may be given up on a guess, though they would just have ended.
- An endless query that shares its loop gets 429 near its deadline, and not 504. Nothing tells it from one that would have ended alone.
- A client past its own `--max-cores` still gets 504, since it waits for nobody else.

## Not chosen

- **One heavy query of a new shape at a time.** A client's short query would wait behind its endless one.
- **Pausing later heavy queries in place of refusing them.** A paused query may hold a view's turn, and replicas give up its cursors.
- **Counting all time without CPU as a wait.** A lone query on a busy machine, or one that waits for a paused store, would be told of an overload. That time counts only between two signs of progress, and only beside other heavy queries or while the gateway refuses.

## Wrong guesses

- That the last judgement can wait for the deadline. The benchmark's driver gives up just then, as many clients do, and 1,490 of its queries got no answer.
- That the loop's share of a core is the speed of heavy queries. With two loops on one replica, 70 of 225 were refused late. Their measured pace now counts too.
- That the pace since the start is telling. In simulation a pause of 3 s then refused three of six queries that had the time, so the longest step is left out.
- That all of a client's later queries can be given up at the same age. Of 32 that turned out heavy together, none was answered. The further back one is, the sooner it now goes.
- That only a run which reaches its deadline shows a shape to be slow. Runs are now given up before that, so the last fifth of the time counts too.
