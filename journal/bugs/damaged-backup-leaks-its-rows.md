# Reading a damaged backup kept its scratch file and memory

Status: fixed

- **Found by** `RandomBackupTest`, with seed 8.
- **How it showed.** After a restore that met damage, 528,384 bytes stayed booked. A follower would lose that, and an open scratch file, at each try.
- **Cause.** `SavedVersion` failed in its constructor, so nobody closed it.
- **Fix.** It closes its rows when it fails.
- **Test.** `RandomBackupTest` with `-Dseed=8`.
- **Wrong guess.** The killed uploads were suspected first. A build that noted where each booking was made found it at once.
