# The stated limits of access control

Each was judged by one question: under default settings, does data reach someone who may not read it, or does access go on after its end was acknowledged?

| Limit | Verdict |
|---|---|
| An ID token with no telling claim passes | An ID token is addressed to a client. So it passes only if the cluster's audience is a client's ID, against the manual's advice, or is added to the client's. The second case is now refused (`SignOnTest`). In the first, its claims can equal an access token's, so no check can tell them apart. It gives only its own user's rights. |
| No revocation while over half of the stores are down | The revocation fails and says so, so no ended access goes on. To acknowledge one that the stores do not hold would let it be lost with the ledger's disks. Writes are refused meanwhile, and stopping the gateways ends reads. |
| A store's reader sees its deleted data in `/changes` for seven days | The right to read includes the change stream, which backups and undoing need. No other store's data shows, and a dropped store's changes are gone. |
| Small writes lie on other stores' disks, even after their store is dropped | No client can read them there, and nodes trust each other. They go as the log is trimmed. `--no-copy` is for data that must not be there. |
| A phrase search is slow if its words are common in hidden stores | Data did leak, by the time. It is [fixed](bugs/search-time-tells-of-hidden-words.md). |
| A token learns that a graph's name is taken, and the write rate | Both follow from one space of names and one order of versions, and the manual says so. |
| nginx drops an empty `Idempotency-Key`; HAProxy takes a length plus chunks | Both requests still need their token, and do only what they say. |
| Node keys cannot be revoked | No command claims to end one. The runbook for a leak is a new cluster. |
| Writes go on while audit lines are lost | Promised so. A gap now always leaves a mark. |
| A withdrawn sign-on key works for six minutes, or four hours in an outage | The cluster cannot know sooner, and promises just that. `cluster set` ends a group or the provider at once, running requests too. |
