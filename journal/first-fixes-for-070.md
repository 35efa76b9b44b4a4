# The first fixes for 0.7.0

This is the account of the first fixes after 0.6.0. [Bugs](bugs/README.md) has a file for each.

## How they were found and checked

Three testers began on the core, the clients and the operator's tools, and filed ten finds, which are fixed. Meanwhile the known bugs were fixed in groups that share a cause. Four more testers then read the fixes and tried to break them. [An independent reviewer](bugs/fault-tests-were-loosened.md) read the changed tests.

The four later testers filed 22 finds, and **most were regressions from these fixes.** All 22 are fixed, and their scripts hold. Two of the repairs were themselves incomplete, which the last tester found. The repairs of those two, and most of the engine's last repairs, have had no tester of their own beyond a rerun.

Three kinds of mistake came back:

- **A new refusal met an ordinary file or query.** Tabs in a dump, a query in a zip, and a nested text search all worked in 0.6.0.
- **A new gateway stored what an old one cannot read.** Named queries did so twice. A text in the ledger is a format too.
- **A rule that withheld values withheld too many.** A remote search and a `LATERAL` each lost values that they need.

## The scripts of the known bugs

Each ran once on the merged code, on real processes.

| Group | Scripts that hold |
|---|---|
| Lost data, wrong answers, sources and leaks | 65 of 65 |
| Large clusters, and late refusals | 9 of 9 |

The scripts of crashes and of smaller faults held when each fix was made. Of the groups that earlier releases had fixed, B, E, M, S, T and U were run whole before the last merges. D, N, O, R, W and Z were run in part, and the others not at all.

## What the full runs of the tests found

The first had four failures:

- `RollingUpgradeTest` and `LevelGateTest` still described level 3's code.
- `HiddenStoreWalkTest` compared two values that are random in each cluster.
- `FurtherFeatureFaultsTest` did not exercise warming up. A local gateway warms up only after a thousand queries, and the run had sent about that many by the time of its fault. It now sends ten times as many.

The second full run failed only in `HiddenStoreWalkTest`. Repeated under load, its walk failed at least one time in four, because one cluster had built its serving copy and the other had not. Once, a replica also moved a file while the test read its folder. The test now waits for both copies, and searches again after a move. It compares as much as before, and passed 72 times of 72. Nobody else has read that change.

The third run failed in two other new tests, and nobody else has read these changes either:

- `ShortcutPairsTest` never saw one required pair. Timing changes which shortcuts run, and that pair takes about 120 further worlds, of the 200 that were allowed. It may now draw up to 3,000, and requires the same pairs.
- `TravellingSettingsTest` stopped its follower once the data had arrived, which can be just before the follower ends a store's `--no-copy`. That cause was read from the code. The test now waits for the settings too, before it promotes with an older backup.

**No full run has passed on the commit with these changes,** for lack of time.

## What the fixes cost

These are three alternating runs of each release on 32 cores: `bench run` in a closed loop, with 5 million edges, seed 91733 and `--nodes 3`. No answer was wrong, and no request was refused. The host took CPU time from the first three runs, so only the later ones compare well.

| | 0.6.0 (9150e424b) | 0.7.0 |
|---|---|---|
| Seconds that the run waited for the host | 143, 90, 1 | 158, 5, 1 |
| Queries a second on copies | 57,000, 63,200, 72,500 | 47,300, 72,900, 73,300 |
| CPU time of a query there, in ms | 0.27, 0.25, 0.21 | 0.29, 0.21, 0.21 |
| Writes' median there, in ms | 42, 33, 26 | 44, 34, 34 |
| Queries a second from the stores | 26,400, 23,600, 31,800 | 31,800, 33,000, 33,700 |
| CPU time of a query there, in ms | 0.70, 0.80, 0.63 | 0.63, 0.60, 0.60 |
| Writes' median there, in ms | 35, 39, 31 | 42, 39, 40 |

Light queries are no slower. **At the peak, writes may take 30% longer,** by one quiet run against two. That has not been traced. Heavy queries were not compared in this way.

## What is left

- The losses and wrong answers of [the known issues](../docs/known-issues.md#lost-data-wrong-answers-and-leaks). [A write that a query has seen](seen-writes.md) has a possible fix, which was not built.
- Overload is as it was, but for [one verdict](one-verdict.md), which refuses more look-ups on a slow, shared core.
- The issues that the known issues list without a test. Several come from reading, and have no test that is expected to fail.
- No test sends every route its stated limits. `/stores` and `/keys` do not book their memory, and a refresh takes no permit for a load.
- `RandomSettingsTest` stops its primary in its own process, and has run with one seed.
- `ShortcutPairsTest` requires 575 of 990 pairs, and covers neither learning nor `sameAs`.
- Nothing ran on many machines.

Leads that nobody has followed:

- After a run of 0.6.0's `backup` on a folder, `restore --to` forgot an earlier `--no-copy`.
- A retired primary still takes `cluster set --no-copy`.
- A `promote` that dies after it has announced its version stops the follower from giving settings.
- Below level 4, `/claim/query` stores headers that 0.6.0 cannot read.
- A lost split on a replica that was only cut off fences its store only after a restart.
- When all disks fill, the newest change may be dropped. A standby exits if its load outlasts the time that `--keep` keeps.
- In one rolling upgrade on overloaded cores, `add-replica` and `drain` each failed once with "node does not answer".
