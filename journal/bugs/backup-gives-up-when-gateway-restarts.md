# `backup` gave up when its gateway was away for a moment

Status: fixed

Found by an independent test. After one "Starting again" it exited with 1.

**Cause.** Only the gateway's own 429 and 503 were retried, not a failure to connect.

**Fix.** Any broken request, and a balancer's own error, is retried. The closing list of stores is asked for again without throwing the data away.

**Test.** `GraphHomesTest.aBackupOutlastsRequestsThatGetNoAnswer`.
