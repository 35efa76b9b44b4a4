# Changes or rollback states of over a tenth of a filling disk end before their time

Status: open

- **Found by** a review of the journal.
- **How it showed.** The oldest are dropped once they take more than is free. Readers get `VERSION_GONE`.
- **Cause.** History and new writes need the same room.
- **What was tried.** [A tenth is now assured, and more while there is room](history-ends-while-the-disk-has-room.md). Assuring all of it was rejected on paper: a nightly replacement of a tenth of the disk keeps seven tenths within the week, and the node then takes no writes until they expire. That needs a command with which an operator gives history up.
- **Test.** `ChangeLogTest.changesOfMoreThanATenthOutlastAFillingDisk`, expected to fail.
- **A second attempt, undone.** b45b962c kept all history, refused loads instead, and gave the operator a command to drop it. A store that is replaced nightly then needed nine times its size, and twelve loads of 20 MB no longer fitted a disk of 400 MB, which failed a fault test. Merges and splits store a retained load's rows a second time, and rollback states pin more. Putting merges off did not help. Refusing ordinary loads was the worse bug. A move also still drops history that does not fit on the new disks.
