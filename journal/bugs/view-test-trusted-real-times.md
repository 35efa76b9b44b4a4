# A test of the views' guard trusted real times

Status: fixed

- **Found by** a full run of CI.
- **How it showed.** In `ViewsTest`, all 40 answers came from a view that the guard should have left out.
- **Cause.** From the code; it did not repeat. The view's upkeep and its baseline both took about a millisecond. If the first two baseline runs are the slower, as in a cold or starved process, the guard keeps the view and tries again after 10 s. That is within the promised 60 s, but the test was over by then.
- **Fix.** The test charges the upkeep 20 ms for each look at an older version, so which is dearer no longer depends on the machine. Its limit is unchanged, and it now also checks that the guard left the view out, and not the view's credit.
- **Test.** The same.
