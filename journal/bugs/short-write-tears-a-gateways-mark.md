# A short write tore a gateway's high-water mark, and counted as saved

Status: fixed

- **Found by** a reader of the code.
- **How it showed.** With a file size limit below the file's length, one write left the new version beside the old checksum. The gateway took it as saved. After the limit was lifted, the file stayed damaged until the next write, so a gateway that restarted in between vouched for nothing.
- **Cause.** `SealedFile.overwrite` called `FileChannel.write` once, and ignored its count.
- **Fix.** It uses `Folders.write`, which goes on to the end or throws. After a failure the gateway writes a new file as soon as the disk takes it.
- **Siblings.** None. Every other read and write of a channel in the product loops until its buffer is done.
- **Test.** `ShortWritesTest`
