# A grouping passed the query's memory limit before it could spill

**Symptom.** `COUNT(DISTINCT *)` failed with `MEMORY_LIMIT`, though its groups may move to disk. `SpillTest` showed it once terms from the stores took less memory, so that the run spilled later.

**Cause.** A small table of distinct values grows fourfold. A run spills at half of its limit, so one step could take it from below that to past the limit. The grouping booked the growth first, and only then asked whether to spill.

**Fix.** A grouping that may spill does so at once if its growth would pass the limit.
