# A slow reader beside a fold

**Problem.** With ten JVMs on four cores of a shared machine, the test of a copy that is nine tenths full failed 16 of 38 times. Two loads put the copy just over its limit, so all its chunks were folded. A reader still held the old ones. With a limit of 1.45 MB, the copy went from 1.49 to 2.85 MB, and was then ended as outgrown, although only 1.42 MB were live. So the rule lost the copy, and had not bounded the memory either.

**Decision.** Replaced chunks do not count towards ending a copy. Instead, folds and the staging of loads pause while the copies are more than a tenth over the limit and readers hold replaced chunks (`RewriteThrottle`). A job waits 5 s in all. Then a fold is put off, and a load is left to catching up, as it was before without any wait.

**Not built.** Only to stop counting replaced chunks would let one slow query double the copy, and several multiply it.

**Result.** The same case stops at 1.72 MB: the slack, and the chunk that crossed it. Under the same crowding the test passed 60 of 60 times. A new test holds a view open on purpose. It fails without the change, and passed 25 of 25 crowded runs with it.

**Left.** Dropping tables for a new scope is not throttled. The pause was not measured on a large copy.
