# An analysis showed no rows for steps that matched thousands

Status: fixed

Three patterns that gave 7,298 rows showed 0, 0 and 0.

**Cause.** Rows were counted for history, which wants a step only where it asks what was planned. Steps that a join moved, the other way round a cycle, the winner of a race and a lone step below a grouping in a store were not counted. A hashed side was counted as the product that it replaced. History was misled too: an order that was given up kept its rows in and had none out, so a hub looked empty.

**Fix.** An analysis compiles its own operators, which count each step wherever it runs, and it gives history no counts. Replicas do so from level 3. An order that is given up takes its counts back. A block that is answered from an index's counts shows no rows. Running the analysis in the planned order was rejected, since it would describe a run that no client gets.

**Test.** `AnalysisTest`, on a copy, in one store and across four.
