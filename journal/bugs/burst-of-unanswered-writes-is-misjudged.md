# The fault checker called a scan wrong after a burst of unanswered writes

Status: fixed

- **Found by** CI, once, in `StagedWriteFaultsTest`: a scan "gave 19313 rows, expected 19239 with 37 writes in doubt; too many to try".
- **Cause.** The checker's. `late-commit` sends 100 writes of two rows each to a gateway, and kills it. Those in flight get no answer, so no error names their version. The checker tried the subsets of 36, and took the 37th for absent. The surplus of 74 rows is just what all 37 add. The record was not kept, so only the count could be compared, not the hash. Three new runs with the same arguments passed.
- **Fix.** Of more writes than it can try, the checker sorts them as they were sent and slides a window of 36 over them: all before it are in the answer, and none after it. It still accepts only a set of whole writes that gives the answer's count and hash. The test's seed, load and limits are unchanged.
- **Test.** `VerdictTest.aBurstOfUnansweredWritesMayBeInAnAnswerButOnlyWhole`, which also wants half a write to be caught.
- **Left.** A right answer is still called wrong if over 36 writes are in doubt and one was overtaken by more than 18 others.
