# ORDER BY RAND() LIMIT n sampled the end of the data

Status: fixed

Found by an independent test of queries. 956 of 1,000 rows came from the last tenth.

**Cause.** The sort evaluated its key again at each cut, so an early row had to win many draws.

**Fix.** The planner binds a key or an aggregate's argument that draws to a hidden variable first.

**Test.** `EvaluatedOnceTest.aRandomOrderSamplesAllOfTheData`.

**Siblings,** tried later on a real cluster. `UUID`, `STRUUID`, and `RAND` as a later key, sample the whole range.
