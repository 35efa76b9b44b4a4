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

## What the first full run of the tests found

- `RollingUpgradeTest` and `LevelGateTest` still described level 3's code.
- `HiddenStoreWalkTest` compared two values that are random in each cluster.
- `FurtherFeatureFaultsTest` did not exercise warming up. A local gateway warms up only after a thousand queries, and the run had sent about that many by the time of its fault. It now sends ten times as many.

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
