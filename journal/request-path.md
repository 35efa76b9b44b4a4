# The request's way to the engine and back

## The problem

The goal is 0.15 ms of CPU a query over all roles. About 0.14 went to what surrounds the run: the kernel, HTTP, parsing, choosing a plan, one-off shapes, learning and collection. The aim for those was 45 µs.

All figures are from async-profiler, with kernel stacks, on four cores of a machine that eight builds shared. Two gateways of one cluster had a loop each, and each got 2,500 stand-in queries a second from its own driver at the same time.
The graph had 20 million edges, and writes were 1%. Each figure is one profile of 20 s, about a minute after the start, without the compiler's threads. Equal builds differed by up to 1 µs in a row, and by 3% in all.

## What each change gains

| µs a query | Before | After | Change |
|---|---:|---:|---|
| Parsing a known shape | 10.0 | 3.3 to 5.1 | [Wordings](#wordings) |
| Routing, parameters, the deadline, the list of running calls | 12.3 to 14.9 | 8.6 | One timer for each connection, a list for each loop, no stream over the RDF syntaxes for a form, and a read buffer that no longer shrinks below a request. Not measured apart. |
| The reply, outside the kernel | 8.1 to 9.8 | 6.8 to 7.8 | Our own head, in one buffer with the body. Netty still parses requests. |
| Decoding the form | 3.3 | 1.8 | Eight bytes at a time |
| A token's rights | 3.6 | 2.0 | Kept until the settings or the layout change |
| The constants' class | 1.1 | 0.3 | A flat table of the heaviest terms, in place of a map of boxed numbers |
| Planning one-off shapes | 6.8 | 5.0 | On a copy, a greedy order that promises under 100 µs is kept, and up to 16 items are planned on the loop |

Three later changes were not measured: fewer streams where a new shape is built (3 µs were in those), a nearer table of a shape's classes (1.0), and sampled reads of the shapes' caches (1 to 2 on one loop; they share a lock).

On `hostile`, at 4 million edges, 1,000 queries a second and no writes, the same rows went from 204 to 183 µs: parsing from 13.5 to 4.9, and planning one-offs from 11.3 to 7.7. At that rate each query wakes its loop twice, which takes 36.
A query there allocated 17 KB outside its run, from 20. `hubs` was not run.

With a copy that lacks something, the check for forwarding took 8.5 µs, most of it a second outline of each one-off shape. The hop itself was not profiled: two gateways did not keep forwarding to each other.

## Wordings

[Stencils](shapes.md) took 2.3 µs on a warm thread and 10 in a gateway, where the run before has emptied the caches and the branch predictor. Each query was lexed whole, and two long strings were built, hashed and compared.
A wording is the exact text around the open holes. The next text is compared with it by `regionMatches`, and only its constants are lexed.

The hard part is finding the wording without lexing. A trie over the fixed text is exact, but on paper takes some 25 dependent reads. So the table goes by a guess, a hash of the characters around each `?`, with eight ways. A wrong guess only costs the old path.
A constant can change how the text before it splits: `?s <("a")&&?s>1` is two comparisons, and with `'a'` it holds an IRI. So a text gets no wording unless each open hole follows white space, or a mark with no `<` since the last space.

## What gained nothing, or too little

| Tried | Result |
|---|---|
| Decoding the form with no branch at all, as a state machine over bytes | 3.4 to 2.7 µs. It is in the commit "Take less CPU between the socket and the route"; words replaced it. |
| The parallel collector for G1 | The run took 125.8 µs against 126.2, and collection 1.5 against 2.8. That does not pay for full pauses. |
| `glibc.malloc.hugetlb=1` together with no concurrent refinement | 149 µs around the run against 151, and no more huge pages |
| A deflater that is used again, for clients that take gzip | In a loop of its own, 36 µs against 38 for 15 KB. Compressing is the cost, not setting up. |
| Our lexer in front of Jena's parser | Not built: Jena's tokenizer is 1.5 of a one-off's 21 µs. |
| Remembering the last request's head | Not built: at most 3 µs, and only for clients that all send one head. |

Compact headers, heap sizes and the number of loops were left as [they were](many-cores.md). Four shared cores cannot judge them.

## The roofline

A bare Netty server sends the reply in 17 µs with warm caches. Here the kernel alone takes 34: 25 to send, 3.5 to receive, and 5.5 in `epoll`. A query makes one `recv` and one `send`.
Half of the send is the client's receiving and its wake-up, which loopback charges to the sender.

| Left, µs a query | |
|---|---:|
| Kernel | 34 |
| One-off shapes: parsing 8, outline 3, planning 5, building 3 to 5 | 20 |
| Decoding HTTP, the form, and routing | 17 |
| The event loop and fibers | 7 |
| The reply | 7 |
| Class, plan and sample | 7 |
| Parsing | 4 |
| Learning's thread and trials; collection | 2.5; 2.5 |

That is about 100 µs on this machine, where it was 131. The 100 is a sum over several runs, and part of the fall is admission's. So **the aim of 45 is missed**. No method of ours has over 1.5 µs; most lines wait for memory.
At 75 a second, one-off shapes run on cold code, and cost 670 µs each where a busier gateway took 420. Sampling the learning records was not built, since a record costs 0.8 µs and the trials are what keeps the guard's promise.

TLS adds 17 µs: 11 to write and 6 to read, two thirds of it inside BoringSSL. Between nodes it adds 3 more, and TCP doubles what a snapshot's requests cost to send, from 5 to 11.
