# Backup: one streamed export, not copies of files

*Superseded in part by [growing backups](growing-backups.md), in which this export is only the base.*

## The problem

A backup must be one version of all stores, and restore into a cluster of any size. Replicas keep a
version for only a minute or 32 flushes, and a large backup takes far longer.

## Options

| Option | For | Against | Built |
|---|---|---|---|
| Copy each shard's segments | No parsing | Tied to the storage format and the shards' ranges; needs versions pinned on replicas | No |
| Export shard by shard, with the version pinned on every copy | A failed copy costs one shard's work | A lease protocol, and old catalogs kept on gateways | No |
| One query for every quad | A query opens its view on every shard at its start, and an open view outlives any flush. N-Quads can be read by other tools. | A failed copy costs the whole attempt; one gateway carries it all | Yes |

The third needed no new protocol. Resuming on another copy is not possible, since copies have merged
differently and give rows in different orders, so the command starts again on a new version. If
backups come to last longer than the time between failures, build the second.

On a busy 32-core machine with three nodes, 910,802 quads (74 MB of N-Quads, 5.1 MB compressed) took
2.2 s to save and 4.0 s to restore into twice as many shards, with the command's start-up. The restored
cluster's sorted export had the same SHA-256 as the backup's sorted data.

## What failed

**Time, not writes, broke long backups.** The guess was that writes would, through `VERSION_GONE`. They
do not: a backup held up through 40 bulk loads is exact. But the gateway reads shards in turn, and a
replica drops a result that nobody has read for five minutes. Any answer that reached its last shard
later than that failed, on an idle cluster too. Now the gateway takes one row from each waiting shard
every 30 s. The same 74 MB export, read at 60 KB/s for 320 s and then at full speed:

| | Result |
|---|---|
| Before | Reset after 40 MB |
| After | Whole, with 150 queries and about 7 writes a second for half of that time |

Two earlier tries to show this passed, after 425 s and 461 s. In the first, each shard was smaller than
its first page, so no result stayed open. In the second, buffers probably let the gateway reach the
last shard in time.

**Graphs named by blank nodes lost their homes.** Restore assigns homes first and then loads one file,
but a load renames its blank nodes, so those graphs could not be named beforehand. Loads now have
`keep-labels`. It also lets a restored export be compared with its backup byte for byte. It is for
administrators, since a chosen label can name a node of any store.

**A weak token made a partial backup that looked complete.** Stores that a token cannot read are empty
to it. `backup` now refuses such a token.

**gzip's CRC was the only checksum.** It was checked at the end of the upload, after homes had been
assigned, and it did not cover the manifest. `SHA256SUMS` covers both files, and marks the end.

**The first test with killed replicas stalled for nine minutes.** It killed one node of three, started
it, and killed a second at once. A ledger member that has just started does not count until it has
caught up ([suspect starts](suspect-starts.md)), so that was two failures. The test now waits for the
first node to be ready.
