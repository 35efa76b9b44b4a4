# A slow plan stayed for queries with long constants

Status: fixed

Found by an independent test of learning. With a string of 1,400 letters in nine queries of ten, the median stayed at 2.2 times the baseline's.

**Cause.** Such queries are too large to be kept for trials, but still ran the learned plan, which the short ones kept renewing.

**Fix.** A query that trials cannot replay runs the baseline, unless its shape is pinned.

**Test.** `LearnerTest.aQueryThatTrialsCannotReplayRunsTheBaseline`.

**Cost.** Queries whose constants average over about 256 bytes, as with a very long `VALUES`, gain nothing from learning.
