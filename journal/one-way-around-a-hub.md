# One way around a hub

## The question

Across stores, a run that is about to read a long list has two ways to avoid it. It first tries a guessed detour, which costs one re-plan and no round. Once it is to read much, it samples the stores for a better order. Sampling came later, and had never run without the guesses. Deleting them would remove half of `Race` and most of `Detours`, about 350 lines. They were to go if `bench regret` held.

## The trial

In the variant, `Race` begins every run with `accepted = Long.MAX_VALUE`, so it never guesses. That one line was not committed. Both builds are 9150e424b, and ran side by side, each as one process with no serving copy:

```sh
hindsight bench regret --edges 4M --seed 61 --rate 200 --copies-off --draws 30000 --workload W
```

| Regret (astray of 2,000) | At first | 30 s | 2 minutes | After the bulk load |
|---|---|---|---|---|
| `hubs`, with guesses | 1.73 (22) | 1.47 (16) | 1.54 (10) | |
| `hubs`, without | 1.96 (22) | 1.76 (15) | 1.89 (12) | |
| `hostile`, with guesses | 2.47 (9) | 1.29 (0) | 1.12 (0) | 1.14 (0) |
| `hostile`, without | 3.08 (3) | 1.15 (0) | 1.08 (0) | 1.17 (0) |

Each row is one run, on 28 cores with a load of 50 to 130. A first try ended at a 429, so the driver was patched to repeat a refused `explain`. It did so five times in all.

## The decision

The guesses stay. Without them, `hubs` reads 13% to 23% more at every moment, and the first queries of `hostile` read a quarter more. Later `hostile` queries read about the same or a little less.

Both builds miss the targets on `hubs`, which 0.5.0 meets with 1.13, 1.01 and 1.10. Slow rounds on the crowded machine were the first suspect, and a wrong one: a later build sent just as many queries astray. The cause is [a side that is read whole](bugs/side-of-a-join-reads-a-hub.md). It escapes guesses and sampling alike, so it adds about the same to both rows.
