# DISTINCT timed out a quick OPTIONAL

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** 60,000 patients with an `OPTIONAL` that matches nothing took 50 ms without `DISTINCT`, and over 10 s with it.
- **Cause.** Nothing read the `OPTIONAL`, so it ran as a tested branch, although it can drop no row. There, and in any `EXISTS`, long lists were read by a cursor that did not skip the objects which the next filter drops, so every row was paired with every weight.
- **Fix.** An `OPTIONAL` whose variables and repeats nothing reads is not run, unless it draws, chooses or calls an endpoint. `LongLists` takes the same cursor as a plain scan, with its object tests and its text index. The script's query takes 70 ms. In a store's own files, which cannot skip objects, such a `NOT EXISTS` still tries every pair, as the plain join does.
- **Test.** `ProductsTest.anOptionalThatNothingReadsOrCountsIsNotRun` and `existsOnACopySkipsTheObjectsThatItsFilterDrops`, which did 9 to 25 million units of work before, and may do 300,000.
