# The first `load --replace` after a replica was paused took up to half a minute

**Cause.** To find the difference, a gateway borrows each shard's segments from one of its replicas at random. It waited 5 s for a paused one, until the connection gave up, and again for further shards. The fetching of commits for a copy or a store's tables did the same.

**Fix.** A replica that leaves a ping unanswered is passed over, which takes 1.5 s the first time. It is waited for only if all the others fail.

**Test.** `ReplicaClientTest`.
