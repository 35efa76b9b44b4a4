# /ready comes and goes while the ledger's disks are very slow

Status: open

- **Found by** a tester of storage faults.
- **How it showed.** With syncs of 6 s on all members, every write failed, and `/ready` gave 200 in over half of the polls.
- **Cause.** `Member.isFrozen` looks only at the sync under way, so the first four seconds of each count as healthy.
- **Tried.** Nothing. Remembering the last sync would also keep a gateway unready after a single stall, and there was no time to measure that.
- **Test.** `DiskPulseTest`, expected to fail.
