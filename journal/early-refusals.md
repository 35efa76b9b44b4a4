# Early refusals, and a proxy's queue

**Decided:** a query whose twin was just refused is judged before it is decoded. Held refusals are capped by their share of the loop's time. A trusted proxy's `X-Request-Start` shows a queue in front of the gateway.

## The problem

At five times the peak, refusals took seconds. One loop could not even refuse 25,000 queries a second: it managed 14,000 to 16,000, and the rest piled up in the client.

A profile had a refusal at 40 µs, of which the kernel had about 14. The rest was flat: the decoder, the exchange, a fiber, the router, the caller, an exception, the headers, and a second turn of the fiber after its hold. A query took 170 µs.

[Twice before](shedding.md#five-times-the-peak) I judged a second path to gain a fifth or less, and did not build it. That was wrong. Each of those parts is small, but together they were over half.

## Options

| Option | Why, or why not |
|---|---|
| Return the refusal, and do not throw it | Drafted. The exception is one small part of many. |
| Refuse as the client that last used the connection | Behind a balancer, one connection carries many clients. |
| **Refuse by precedent: the same known head, address and path** | Chosen. The head holds the token, the origin and `X-Forwarded-For`, so it is the same client and the same response. A precedent lasts 0.1 s. |
| Allow seven held refusals for each answer, as before | Five times the peak needs more once under 62% is served, and the rest then waits in the client. |
| **Allow refusals 60% of the loop** | Chosen. It follows what a refusal costs on that machine, with TLS or without. |
| Refuse whatever `X-Request-Start` shows to be 50 ms old | A clock that is wrong, or one pause, would refuse everything. |
| **Refuse once that wait has grown for 0.3 s, and [the queue is long](bugs/few-clients-taken-for-a-proxys-queue.md)** | Chosen. It is measured against the proxy's quickest request, so no clock need be right. |

## Figures

One loop on one core, which also held replicas, at 3 million edges. A C client replayed the stand-in's queries without checking answers. The host was busy, and these are single runs. The peak was about 5,900 a second.

| Offered a second, and how | | Served | Refused | Refusals' p99, ms |
|---|---|---:|---:|---:|
| 25,000 over 3,400 connections | Before, twice | 2,460, 2,210 | 16,400, 13,800 | 2,300, 4,800 |
| 25,000, on a loop that was still warming | After | 1,990 | 23,100 | 81 |
| 28,000 | After | 3,150 | 24,800 | 36 |
| 11,000 | After | 5,460 | 5,520 | 16 |
| 3,000 clients that ask again at once | After | 2,010 | 27,700 | 146 |
| 8,000 over 16 connections | No header | 5,390, with a p50 of 2.6 s and rising | 0 | |
| | With the header | 4,460, with a p50 of 21 ms | 3,570 | 40 |

The early path and the new cap were measured only together. A refusal now takes 18 µs, of which `send` has 9 and `recv` 2.

### Beside 0.5.0, with writes

`bench surge --edges 3M --seed 3307 --clients 96`, with three nodes and one gateway on six cores, and every answer checked. The releases alternated. The host took a tenth of the cores in 0.6.0's second run.

| Offered | Release | Peak | Served, % of the peak | Refusals' p99, ms |
|---|---|---|---|---|
| Twice the peak | 0.6.0 | 18,600, 10,900, 15,000 | 97, 40, 113 | 9, 65, 12 |
| | 0.5.0 | 18,600, 20,500, 19,200 | 89, 85, 78 | 14, 11, 20 |
| Five times | 0.6.0 | 19,600, 10,000, 15,500 | 26, 29, 42 | 32, 116, 28 |
| | 0.5.0 | 18,800, 19,900, 18,700 | 36, 34, 31 | 3,703, 4,555, 6,357 |

**Refusals are now prompt, but no more is served,** and in the quietest pair a quarter less. So the half that one loop served above does not carry over, and the target of 60% is missed. Here writes are 5% of the whole surge and are not shed, which the runs above left out. That is a likely cause, and was not isolated.

Two later runs on four cores, with the driver on four others, served 44% and 39% at five times the peak, with a refusals' p99 of 55 and 68 ms. In a profile of the second, sending refusals took 30% of the gateway's loops, and writes took about a quarter of all CPU time. So only shedding writes with their client's queries could give 60%, and [that was removed as a bug](bugs/own-queries-get-writes-refused.md).

### What a refusal costs

One more run had three nodes on three cores of a busy machine, and a peak of 2,579. It served 62% at twice the peak and 38% at five times, with a refusals' p99 of 73 and 87 ms. Those cores had no idle time.

At five times the peak, an early refusal took about 19 µs once it was read, and 84% of that was the `send` call. Half of that call is the receiver's side of TCP, which the sender pays for only on loopback. Judging the refusal took 3%. Early refusals had 22% of the loops, reading sockets 5%, and writes 14%. So the product's own code has next to nothing left to save on a refusal, and nothing was changed.

## What is left

- At five times the peak, refusals take 45% of the loop, and most of that is the kernel's.
- Refusals for a proxy's queue take the usual path, and so cost twice as much.
- Clients that ask again at once leave only a third of the peak. A lower cap would leave more, but would hold back an honest surge, which a gateway cannot tell from them.

## One policy

The rules that weigh a forecast against a request's time stood in four classes, and their limits in ten. They are now `AdmissionPolicy` and `Thresholds`, with no change of behaviour. The three estimates of delay stay apart: one follows a store's lag, one the median commit, and one probes the ledger, and they share no logic. The scheduler's own limits stay in `wire`, since replicas use them too.
