# Going on when a copy is lost midway

## The problem

An answer of over 1 MiB has begun to leave the gateway, so its query cannot start again. If the replica
that it streamed from died, the client got a reset. If the replica was only paused, even a short query with a
second page waited for up to 4 s. Both broke the rule that losing any one replica fails no query.

A position means nothing to another copy. Copies merge their segments at different times, so they hold the
same rows in different orders.

## Options

Only the last was built; the others fell to reasoning.

| Option | Why not |
|---|---|
| Skip n rows on the next copy, and compare a running hash | Works only if the copies' orders agree, which writes undo. |
| One order on every copy | A sort of every long result, paid for when nothing fails. |
| Spool the whole result before sending it | No first row until the last, and a LIMIT could no longer stop the stores early. |
| Keep a fingerprint of each row taken, and drop those rows from the next copy | Chosen. It costs nothing for a result of one page. |

Fingerprints are only appended, to a file past 1 MiB. The hash table is built after a loss, so a result that
loses nothing pays for no random access. Hashing was about 1% of a gateway's profile under twenty heavy queries.

Exactness needs no knowledge of the fragment. The result stands only once the next copy has produced every row
that was taken, and it is then exactly that copy's result. A call that a LIMIT ends early reads on until then.

## Measured

All 3.0 million triples as TSV, to a Python client that sums the rows' hashes. One run each, on four cores.

| Fault | Seconds | Longest gap | Rows |
|---|---|---|---|
| None | 5.9 | 0.03 s | |
| Each of three replicas paused in turn | 12.8 | 1.12 s | the same |
| Two of three killed | 6.2 | 0.18 s | the same |

## Wrong guesses

- That a LIMIT stays in the gateway. With one shard it travels, the next copy chooses other rows, and the check
  rightly failed. A plain LIMIT now takes any rows of its input up to its number.
- The check on an early end was first wired to the wrong call, and its test passed, since that test's LIMIT
  travelled too. The test now keeps one in the gateway with `RAND()`.

## What is left

Replicas keep a snapshot for about a minute of writes, so an older answer cannot move. A parked cursor on a second
copy would hold the snapshot there, at the price of a second set of pinned segments. It was not built.
