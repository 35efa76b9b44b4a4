# The manual against the requirements

A reading of release 0.2.0 found 16 places where its manual promised less than the requirements, and 18 where its documents disagreed. This is what became of each, checked against the manual, the changelog and `--help`.

## Where it promised less

| | Place | Now |
|---|---|---|
| 1 | A query could see a write that a rebuild dropped | Fixed; the exception is gone. |
| 2 | Old answers after a waiver | Fixed: such requests fail and name the store. |
| 3 | A large graph answer could repeat a triple | Fixed. |
| 4 | Stores that a token may not read look empty | Stays. It is what a right to read means, and P1 says so. |
| 5 | A cut `SERVICE` answer was noticed only at round numbers | Fixed. HTTP has no way to give the cause once an answer has begun, and `/stores` still leaves out graphs under a prefix past 250,000. |
| 6 | The minority is of each shard's voters | Stays. A read-only replica exists to hold up no write, so it cannot count. |
| 7 | Undefined JSON-LD keys, settings and revocations could vanish | The answer lists such keys, and an old ledger that lacks a setting or a revocation no longer serves. |
| 8 | Rare classes could keep a poor plan for minutes | Fixed but for [one case](bugs/gateway-keeps-anothers-plan.md). Pins, and 10% for noise, stay. `faults` checks P4. |
| 9 | Overload gave timeouts after a start, and at scale | The exceptions are gone from the promises. What is left is in the [known issues](../docs/known-issues.md). |
| 10 | A request that is not refused in a second is carried through | Stays, but a queue that is too long for a request's timeout now refuses it at once. |
| 11, 13, 14 | Speed and scale | Not worked on; in the known issues and the README's limits. |
| 12 | History never excludes a store | Stays: only a proof can, if plans are not to change answers. |
| 15 | Everything needs the ledger, and a cold start every store | Stays, in the README's limits. A store that was not heard may hold later writes. |
| 16 | Keys ended with a rebuild or a restore, kept states with a split, and audit lines with a crash | Fixed. The bound of 250,000 keys stays, a full disk still ends kept states, and a node's key still opens all data. |

## Where it disagreed with itself

| | Place | Now |
|---|---|---|
| 1, 2, 6 | Exceptions to the minute, to P1 and to revocations | Gone, with their bugs. |
| 3 | Overlapping writes | 20 to 40 ms everywhere. |
| 4 | When a 429 comes | Within a second, held back or not; only an upload's may be later. |
| 5 | A dead store and a cold start | The README's limits give the exception. |
| 7 | `copies=off` as a test of a store | Cut from the changelog. |
| 8 | How long states are kept | `--help` now names the condition too. |
| 9 | What a bulk write is | 2,000 triples. The 10,000 are where a write travels as files. |
| 10 | Loads and the 70 s | They count from staging, once the data has arrived. |
| 11 | A gateway's drain | 10 s and then 60; the changelog's 75 is what to allow a service manager. |
| 12 | Members and relays | 1, 3 or 5; at least three. |
| 13 | Mirrors | A fallback, as the changelog of 0.2.0 says. |
| 14 | Outcomes and statuses of refusals | The manual describes the product; a form that is refused unread has no outcome. |
| 15 | Language tags; when a write is acknowledged | The manual describes the product. |
| 16 | Eight W3C tests that get 400 | The page says that they parse, and why they are then refused. |
| 17 | The section "Unreleased" | The step says that it means the old release's changelog. |
| 18 | Time to build a copy | Two to seven minutes everywhere. |
