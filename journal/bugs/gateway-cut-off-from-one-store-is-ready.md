# Behind relays, a gateway that was cut off from one store stayed ready

Status: fixed

- **Found by** reading the journal.
- **Cause.** It checked its relay's census against one shard of the whole cluster.
- **Fix.** It checks one shard of each store.
- **Cost.** About three calls a store for each round of `/ready`, where there were three in all.
- **Leads.** A node whose three relays are all silent turns to the members by itself, after 0.2 s for each relay of the cluster. Until then its requests get an explicit error, and it fails `/ready`, so a balancer sends them elsewhere. That was left as it is.
- **Test.** `HealthRelayTest.norIfItIsCutOffFromJustOneStore`
