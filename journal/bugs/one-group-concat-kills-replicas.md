# One GROUP_CONCAT of short values killed all three replicas

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** A query whose answer has 20 MB ran three replicas with 300 MB heaps out of memory.
- **Cause.** A `StringJoiner` keeps each value as an object, about 52 bytes for one letter, and two were charged.
- **Fix.** The text is kept as UTF-8 in one array, and that array is charged. Sums, variances, extremes and medians are charged for their numbers' real size.
  An aggregate also asks for room within a batch, since one batch of long values can fill a heap.
- **Test.** `ReplicaMemoryTest.aConcatenationOfManyShortValuesIsAnswered`.
- **Cost.** Groups with sums count for more, so they spill a little sooner.
