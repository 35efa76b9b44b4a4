# Small queries with many FROM graphs filled the heap through the result cache

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** After about 5,500 look-ups with 2,000 `FROM` graphs each, a gateway ran out of memory, while its cache claimed 2.7 MB.
- **Cause.** An entry's key held the query's dataset and its parsed shape, and neither was weighed.
- **Fix.** A key holds only the shape's id, and its dataset is weighed. The cache counts in the `MemoryAccount`, and gives way to requests, as the key filters do.
  Elsewhere, the learner no longer keeps a query with a long dataset as a sample, and weighs a shape by its size too.
- **Test.** `ResultCacheTest.anEntryWeighsAsMuchAsItsKey`.
- **Cost.** Queries that name more than some dozens of graphs give the learner nothing to replay.
