# A path of no steps inside OPTIONAL lost rows

Status: fixed

Found by an independent test of queries. `OPTIONAL { VALUES ?x { :absent } ?x :p* ?y } ?x :q ?o` gave no rows in half of its spellings.

**Cause.** The planner left out the check that `?x` is in the graph, since a later pattern would reject it. Inside `OPTIONAL` that turns "no match" into a lost row. Inside `EXISTS`, the check depended on which end the walk began from.

**Fix.** `Context.extending` passes on only what the left side binds. A walk with a substituted value at either end makes no check.

**Test.** The two `aPathOfNoSteps...` tests of `QueryEngineTest`.

**Siblings,** tried later on a real cluster. The path of no steps inside `EXISTS` gives one answer on a copy and on the stores.
