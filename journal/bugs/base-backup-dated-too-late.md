# A restore to a listed time lacked writes from before it

Status: fixed

- **Found by** tests of backups.
- **How it showed.** The export's answer was held up for 4 s, and the base was dated at its arrival.
- **Cause.** The clock was read after the snapshot.
- **Fix.** A base is dated just before the first write that it lacks, which the change stream tells, and within the time that its request took. So one time serves as both ends of what it covers, and the format stays. If the stream cannot tell, it is dated at its request.
- **Test.** `GrowingBackupTest.aBaseIsDatedBeforeTheFirstWriteThatItLacks`.
- **Sibling.** [Rounded times](restore-to-time-omits-acknowledged-writes.md).
