# Settings that travel with the data

**Problem.** Sources, named queries, the schema and `--no-copy` were read every 30 seconds, from three documents for users. Data was saved every second. A source that is older than its data deletes acknowledged writes.

| Option | Verdict |
|---|---|
| Read the three documents in every round | Kept only for gateways of earlier releases. `/stores` lists up to 250,000 graphs, `/api` parses up to 4,096 queries, and they are three snapshots. |
| Put changes of settings in the change stream | Not built. It changes a released format, and the ledger would have to keep a week of them. |
| A digest in a header of `/changes`, and a second request when it differs | Not built. The second request is of a later version, so the writes must be asked for again anyway. |
| **Ask `/settings` first, and then `/changes` until its version** | Built. One path serves both cases. With the known digest, the answer is about 200 bytes. |

**The backup.** The origin is written before the head moves. While the two differ, it also keeps the settings of the old head, so a crash between them leaves one version's data and settings. Only a crash amid a round of over 32 MB, which is saved in parts, leaves newer settings than data.

**The standby.** The follower sends the difference, one request for each setting, guarded by the standby's state. Settings that protect data go before it. The time of a refresh, and the end of `--no-copy`, go after it. One request for all settings was rejected: each takes a witnessed entry of the ledger, so 4,096 would outlast any timeout.

**What is not exact.** A follower that dies amid a step leaves some settings newer than the data, until a follower or `promote DIR` runs. Staging them, and switching in the data's commit, would need a ledger rule. It would still not cover `--no-copy`, which must hold before the data is sent. Newer settings delete nothing that the primary would have kept.

**Cost.** One more light request each second at the primary, and one or two for each step at the standby. A change of any setting, or a refresh, sends all settings again, at most about 4 MiB.
