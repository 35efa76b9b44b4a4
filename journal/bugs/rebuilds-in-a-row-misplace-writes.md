# After a rebuild that left a node out, the next one applied a write twice or in part

Status: fixed

- **Found by** the seeded simulation of lost ledgers, on further seeds.
- **How it showed.** An unacknowledged write was in one store twice, or in only one of its two.
- **Causes.** The first rebuild gave the write a new version, while the absent replica had applied it and trimmed its log. Or the surviving log had a later write of the shard, so the ledger passed over the earlier one. Or one replica alone had shown the rebuild a commit, and the other shard trimmed the log that proved it.
- **Fix.** A write's new version tells its first (`Restoration.STRIDE`). A write from before the surviving log's last skip gets a new version. A log stays until a majority of each shard has confirmed what the rebuild took on one replica's word.
- **Test.** `RestorationTest`, a test for each cause. Each failed without its fix.
