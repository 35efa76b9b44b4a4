# The last independent check

Someone who wrote none of the code listed the promises, and checked clients' records against them. Two or more runs shared twelve cores. Unless a row says otherwise, it ran once on 5302212d.

| Promise | Checked by |
|---|---|
| P1 to P3: exact and fresh answers by any route, durable writes, explicit failures. Writes are atomic, and apply once under a key. | roles, packed, splits, lending, groups, salvage, snapshots |
| P4, no lasting slowdown | guard, roles, packed |
| P5, quick refusals. Serializable updates. A minority's loss fails nothing, and old, empty or damaged disks catch up. Layout changes while serving. | roles, packed; in part salvage, snapshots |
| Rights, revocations, and graphs' homes | roles, packed, salvage; the first two in views, searches and the change stream by splits, lending, groups |
| Search, views, patches, replacements, rollbacks, `version=`, the change stream, and a followed backup are exact | splits, lending, groups |
| A forced start and a salvage lose no acknowledged write | salvage |
| A standby shows only its primary's states, refuses writes, holds exactly the version that `promote` names, and keeps keys and prefixes | standby |
| A gateway that is cut off answers nothing old, fails soon, and returns at once | cut |
| Long answers keep their snapshot beside patches, and a copy keeps near its limit | export |

Not checked here: full disks, power cuts, wrong clocks, upgrades, TLS, sign-on, the audit log, balancers, and the target scale and latency.

| Run | What | Verdict |
|---|---|---|
| roles | `faults`, all kinds, a process for each role, seed 45001 | **Failed.** The checker [could not judge 22 answers](bugs/too-many-writes-in-doubt.md), which were exact. One 429 of 712 took 1.8 s, seven seconds after a cold start of over twenty processes on six cores, which is [a known issue](bugs/cold-start-gives-timeouts.md). |
| packed | The same on four nodes, seed 45004 | **Failed** P4: [a view was slower than its baseline](bugs/view-slower-than-baseline.md). |
| guard | `misleading`, seed 45002 | Passed |
| splits, lending, groups | Aimed kills and pauses, against a model at every version | Passed. The last two passed again with the fix below. |
| salvage | `fence`, `two-rebuilds` and `ledger-mishap`, seed 45011 | Passed |
| snapshots | Kills, partitions, old and empty disks, seed 45012, built to take a ledger snapshot every 60 commands | Passed |
| standby | Nodes of both sites and both followers are killed. Then the primary is lost under load, with one node of the standby. | Passed. The last 0.8 s of writes were missing, and 208 repeats applied nothing twice. |
| cut | One of five gateways is cut off for 20 s, in three ways | Passed. Queries sent in the first 2.3 s waited up to 4.6 s, and later ones soon got 503 in 0.2 s. It served 0.1 s after the cut, or 2.1 s if its old connections stayed silent. Its writes took 2.3 s to fail. |
| export | A copy of 7.6 MB that is nine tenths full, with stalled readers, patches and cancelled uploads | Exact, but **the copy reached 1.88 times its limit.** |

**The copy's limit.** A load asked for room once for each batch of rows, and one batch can replace over a hundred chunks. It now asks between chunks. The same run then reached 1.33, with chunks of nearly a tenth of this copy.
That has a price: more queries went to the stores (57% against 39%), and the copy was rebuilt once. In both runs a patch waited up to 20 s beside the stalled readers.

**The changed check of 96c106e0** is right. K11 fences for an entry "settled or not", so the old check failed a correct system. The new one excuses no lost write, and no fence without a log set aside.
It does not see which stores the entry names, but `ForcedStartScenesTest` does.

**Read with no fault found:** 1db8fdb5, 073a3a10, 5968b9f6, ce975909, d6dd4960, e6fa4234, and the order of locks in 75b5604c. `PatchConcurrencyTest` is new, and catches both faults that were planted in 073a3a10.

**After the last fix,** roles and packed ran again on e5de50a0, with seeds 46001 and 46004, and passed: 128,463 answers were exact. The slow view is still open; those runs did not meet it.
A second independent test checked the change to the checker. It caught 20 of 23 planted wrong answers, and the other three only move one doubtful write's version, which the old rule allowed too.
