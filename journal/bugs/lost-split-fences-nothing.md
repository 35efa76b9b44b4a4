# The writes to a split that only a lost branch made were neither fenced nor saved

Status: fixed

- **Found by** [reading](late-replica-of-a-split-shard.md). A test then showed it.
- **How it showed.** A shard was split and written to, and every disk but one replica's was put back to before the split. When that replica returned, the store went on serving without the acknowledged write, and no salvage saved it.
- **Cause.** Folders were checked only against the shard that the ledger has under their id. Only a forced start was thought able to give an id to two shards. So a folder with an unknown id was never looked at. By reading, one whose id had gone to another shard could be deleted, or could fence the wrong store.
- **Fix.** A folder of the ledger's own history whose shard is not in the layout fences the store that it names, and is set aside (`LostShard`). If that store is fenced already, the folder stays in place for the salvage. A salvage saves each such folder as a patch. Nothing tells where the branches parted, so deletions go into a patch of their own.
- **Cost.** A node reads the note of each folder that it does not host, about every ten seconds.
- **Not covered.** A replica that was only cut off, and has seen the lost layout, gets no snapshot from the new ledger. By reading, it finds these folders only once it is restarted.
- **Test.** `LostShardTest`.
