# Changes or rollback states of over a tenth of a filling disk ended before their time

Status: fixed

- **Found by** a review of the journal.
- **How it showed.** The oldest were dropped once they took more than was free. Readers got `VERSION_GONE`. Also, a move or drain deleted the last copy of whatever did not fit on the new disks.
- **Cause.** History and new writes need the same room, and history gave way.
- **Fix.** It no longer does, and the rules that guessed who had filled the disk are gone. A load is refused, with the reason, before it takes the last half of the disk's reserve. A folder whose history does not fit on its successor stays. `cluster drop-history` frees room; it asks the replicas directly, since the ledger's disks may be full too. Only states from before writes that changed little, which were never promised, still give way.
- **Cost.** A store that is replaced every night needs nine times its size, or its loads are refused. `-Dhindsight.changesDiskPercent` still caps the changes.
- **Tried before.** [Assuring a tenth](history-ends-while-the-disk-has-room.md).
- **Test.** `ChangeLogTest.changesOfMoreThanATenthOutlastAFillingDisk`, `KeptStatesTest.aFullDiskEndsOnlyTheStatesBeforeWritesThatChangedLittle`, and `ReplicaRunbooksTest` for the command. The tests of when history gives way went with that rule. Also tried on three nodes with disks of 200 MB.
