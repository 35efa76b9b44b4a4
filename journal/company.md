# Draining, sign-on, tokens and the audit log

Timings here come from a machine shared with other work, and are only hints.

## Draining

A stop can lose a request in three places: a balancer that has not noticed, a connection that waits to be accepted, and an idle connection that is closed as a request sets out.

- A fixed wait for the balancer would slow every `cluster down`. So a gateway waits only if `/ready` has been asked lately, and only while requests keep coming.
- The listener closes right after a round of accepting, when its queue is empty.
- Answers say `Connection: close` only after that. Said earlier, it would make the balancer open many connections just as the listener closes.
- Idle connections get a second, in which a busy balancer uses them up.

`BalancersTest` has eight clients write and read back, with no retries, through three TLS nodes:

| | Rounds | Failed in a rolling restart | Failed at `kill -9` |
|---|---|---|---|
| HAProxy 2.6 | 8,571 | 0 | 4, by a closed connection |
| nginx 1.22 | 7,080 | 0 | 4, with a 502 |

The first run failed 2 and 4 requests by the end of the restart, each by a connection to the balancer that closed with no answer. Our command's client closed a body before
its end, and we take it that the JDK then closed a connection that another thread already had. They stopped once it read to the end.
We also expected a 502 from HAProxy at the kill, and the test was changed to take its closed connection.

## Where the policy lives

Watching `cluster.json` needs a copy on every machine, and gateways disagree meanwhile. A setting in the ledger arrives with the snapshot that each request takes anyway.
But origins are checked before that snapshot, and an idle gateway has heard nothing. So a request with an `Origin` takes one first, and only browsers pay.

## Revoking what a token made

Removing each descendant takes many ledger entries, and races with a token that is being made. Instead a token names its parent, and holds only while that is there. One entry
revokes them all, at the cost of a look-up for each generation. The root token is exempt, since retiring it is the usual first step and it made everything.

## What it costs

| | Measured |
|---|---|
| An RS256 access token of 715 bytes, against our own token | −3 ± 8 µs (95%) of 186 µs of processor time a query, so under 3% |
| The audit thread, with writes only, at 1,700 a second | 7 µs a write, 1.4% of the node's processor time. Building the line on the loop is not included. |

One node on two cores answered a two-step join of 400 rows to `wrk`, in 25 rounds of own, signed-on, signed-on, own. Runs of 5 s in plain alternation had varied by 10%, too much to tell.
A signature is checked once a minute for each token; other requests pay one hash. Reads write no audit line.

As a share of the peak: one TLS node on two cores served the stand-in of a million edges to 64 waiting clients with `oidc-provider`'s token, at 5,890 queries a second with 5% writes.
Of 11,415 CPU samples (JFR's `jdk.CPUTimeSample`, 30 s), 144 were in `gateway.access` or the JWT library and 55 in `gateway.audit`: **1.7% together**. That includes the checks of rights that any token needs, and leaves out
the longer header. Three alternating pairs of 10 s gave 4,577 to 4,909 a second with our own token and 4,269 to 5,732 signed on, which is noise. One user's token was used; each further active one adds a signature a minute.

The log names the graphs that a write cleared, and not its text, which would put triples of every store on each gateway's disk. It is written after the answer and not synced:
waiting for a disk would make a gateway's disk part of every write.

## A 502 from HAProxy after all

The closed connection was not harmless. HAProxy sends no status when a server dies under any but the first request of a client's connection (`abort_keep_alive` in its source), and against a mock server that died after
reading a POST, curl sent that POST again by itself.

| Option | Result |
|---|---|
| HTTP/2 to clients | Worse: the stream is refused as unprocessed, and curl sent the POST six times. The test saw no failure at all, which is how we noticed. |
| Close each client's connection after one request | A TLS handshake for each query; not tried |
| Have HAProxy add an `Idempotency-Key` and retry | A refused repeat would tell the client that its applied write was not applied; not tried |
| **A second hop inside HAProxy, over a Unix socket** | Chosen. Each request is the first of its inner connection. It costs HAProxy a local connection for each request, which was not timed. |

`BalancersTest` again takes only a 502.
