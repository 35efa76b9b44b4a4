# Handing history over

Retained changes and rollback states cannot be made again from a shard's data. In 0.4.0 only the new replica knew, in memory, that it still had some to fetch. [A second split](bugs/second-split-drops-change-history.md), [a crash](bugs/crash-after-split-drops-change-history.md), five failed tries or [a drain](bugs/drain-and-remove-drop-change-history.md) each lost the last copy.

## The rule

**Whoever has a folder proves that it is not needed.** Before a node deletes one, it offers it to the voters of each shard that has succeeded it. They compare its listing with what they have, and fetch the rest. The folder goes once a majority of each has finished. The offer is repeated until then, so no state has to survive a crash, and a chain of splits and moves needs no special case. `drain` and `remove-node` wait for the same answer.

A replica also notes in a file from whom it awaits history, and passes that on with its listing. That only decides what readers are told: "still being copied", and not "gone". A lender that is silent for 15 minutes is dropped from the list, and offers its folder when it returns.

## Rejected

- **Serving only once the history is there.** A split would stop writes for as long as it takes to link a week of files.
- **Only the file of lenders.** It misses a folder that has what the lender lacked, and needs a time after which a silent lender's data may be deleted.
- **Having splits wait for the fetch.** It covers one case of four.

## Limits

- Offers need level 2. At level 1 there is the file of lenders, and a split shard refuses to list a part.
- History still gives way to data. Changes take at most a tenth of a disk, which a setting raises, and states no more than is free. A full disk has no room for both, and readers get an error, never a gap. A successor with less room takes only what fits.
- A file that its holder cannot read in five passes counts as lost.

A review suspected that rollbacks do not free their disk space. After three rollbacks of 200,000 triples, no node had a deleted file open or mapped, and `readings/` was empty. The 98 MiB that stayed, beside 13 of data, were the retained changes and states of those writes.
