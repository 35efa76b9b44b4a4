# Five small replacements pushed out the state before a bad load

Status: fixed

- **Found by** a tester of rollbacks.
- **How it showed.** After a load that deleted 4,999 triples, six PUTs that each changed two ended the rollback. Five small refreshes did the same.
- **Cause.** A replacement counted among the five bulk writes as soon as it changed one quad.
- **Fix.** It counts only from 2,000, as any write does. A smaller one gets the new rank `SMALL`, with 20 places of its own. Ranking it with the writes that change nothing was rejected: a bad replacement of a small store would then not reach new replicas, and idle reloads would push it out.
- **Cost.** A shard can keep 20 more states, which give way before those of bulk writes.
- **Test.** `HistoryHandoverTest.norDoSmallReplacementsWhoseOwnStatesOutlastIdleOnes`.
