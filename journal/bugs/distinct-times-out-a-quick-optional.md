# DISTINCT timed out a quick OPTIONAL

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** 60,000 patients with an `OPTIONAL` that matches nothing took 50 ms without `DISTINCT`, and over 10 s with it.
- **Cause.** Nothing read the `OPTIONAL`, so it ran as a tested branch, although it can drop no row. There, and in any `EXISTS`, long lists were read by a cursor that did not skip the objects which the next filter drops, so every row was paired with every weight.
- **Fix.** An `OPTIONAL` whose variables and repeats nothing reads is not run, unless it draws, chooses or calls an endpoint. `LongLists` uses the text index, and tests each piece of a list by the filters that read only the pattern, before it pairs that with rows. The script's query takes 70 ms. A first fix gave it the plain scan's cursor. That reads in the order of objects, so `?later > ?date` would have found each row's first match late; it was replaced.
- **Test.** `ProductsTest.anOptionalThatNothingReadsOrCountsIsNotRun` and `existsTestsALongListOnceForWhatNoRowCanChange`, which did 9 to 25 million units of work before, and may do 300,000.
