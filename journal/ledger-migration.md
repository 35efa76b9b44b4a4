# Opening earlier releases' ledgers

## The problem

The kept log has other commands and another snapshot than ledger formats 1 to 6, and a Raft group for each era.
A member that was killed leaves up to 15,000 entries after its snapshot. Refused commands are among them, so only the old rules can tell what they led to.
The members' logs differ too: in a cluster of 0.3.0 that was killed under 24 writers, two led to version 147 and the third to 138.

## Options

| Option | Outcome |
|---|---|
| Read only snapshots, and demand a clean stop | Not built. A crashed cluster would not open. |
| Replay writes, and refuse a log with a rebuild or an ended waiver in it | Not built. It would save about half of the code, but on a quiet cluster such an entry stays ahead of the snapshot for long. |
| Keep the old state machine whole | Not built. Its `state` package alone has 2,700 lines. |
| Replay into today's books, with today's rules for writes and a few old ones around them | Chosen. The `Legacy*` classes only read, and need no old command types. |

The price: a later change to `WriteRules` also changes how old logs are judged. `LegacyFolderTest` guards against that, for the commands that its samples have.

## Which member's log

No store can vouch for an old log. The best by Raft term and index wins, as in an election, but only among logs that share a past with a majority: the same log name, and one's last cold start known to the other.
Otherwise a member that had missed a rebuild would win by its higher term. The shards must also hold nothing that this log lacks.

The old ledger's gaps became settings. A replica that was absent when the ledger went on without a commit sets its folder aside at its first start.
`History`'s skipped versions would not do for that, since the old gaps differ from shard to shard.

Dossiers are not read. So if every member is put back between the old release's last stop and the upgrade, and only a change of tokens or settings is lost with it, nothing notices. That was [mended later](bugs/upgrade-misses-a-lost-revocation.md).

## How it was checked

- A release that stops cleanly leaves both a snapshot and the log that led to it. Each sample was rebuilt and split, and from format 5 on also waived and readmitted. Replaying formats 5 and 6 gives their snapshots' state byte for byte.
  The guess that 0.2.0 would too was wrong: a replay also learns the stores of keys and the confirmed commits, which snapshots of that time lack. No sample was made to have a held write, or a rebuild amid a split.
- 0.3.0 on five processes was killed after 5,199 writes to two stores, with 24 writers that went on retrying. 0.4.0 answered 13 s later, on three cores. All 8,816 writes were there once, also after every ledger disk was then wiped.
- With a waiver in force the upgrade was refused in 5 s. 0.3.0 then opened the cluster, ended the waiver, and the upgrade went through.
