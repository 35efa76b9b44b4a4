# Keeping only so many days of a backup

## The problem

A growing backup filled its disk in the end, and kept deleted data for ever. The manual's advice was to begin a new folder every week, point the standby at it, and delete the old one by hand.

## Where a new base comes from

| Option | For | Against | Built |
|---|---|---|---|
| Export the cluster again, as after a gap | The code exists. | The first backup of 10 million edges took 90 s under load, so billions take hours. The chain stands still meanwhile, and the versions during the export are in neither chain. | No |
| Merge the base up to the window's start, every day | One base, and data leaves on time. | It rewrites the base daily, and cuts a batch at a time of day, which a wrong clock makes a restore refuse. No second base is left if that one is damaged. | No |
| Merge the base up to the head, once a window, and delete whole chains | No load on the cluster, and no new format. A head is the end of a batch, so later batches are copied as they are. | Up to two windows of changes, and three bases during a merge. | Yes |

The merge is the code that a restore runs, so the new base holds what a restore of that version would load, with its homes and keys. These options were weighed by reading, and only the last was built.

## What keeps it safe

- A chain is put together in `merging/`, with the changes that came meanwhile, and appears by one rename. The newest chain's head therefore never goes back, and a standby sees no gap.
- The first chain lies in the folder itself, so it cannot be renamed away. An empty file `expired` hides any chain in one step, and is deleted last.
- A chain goes only if it ended before the window, and a later one began before the window and has just been verified. The first condition alone would delete the last sound copy. The second alone trusts a base that was dated by a clock that was behind.
- A head's time is when its request was sent, so the head may hold a write from just after that. A base with that date would put such a write into a restore to an earlier time. It is dated by its last write instead, and the old chain gets one more round, so that no time lies between the two.
- Readers share a lock on the file `readers`, and the marking needs it alone. A standby's follower takes none, since it never ends; it already passes over chains that are missing.
- `--keep 30` and `--keep 6m` are refused. Elsewhere they mean seconds and minutes, and here a misreading deletes data.

## Not done

A backup names itself to the replicas by its newest base at the start of its run. After a restart that follows a merge, the old name's mark stays until it lapses, so a filling disk may give up rollback states before changes that are in fact saved.
