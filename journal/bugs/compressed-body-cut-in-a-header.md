# A compressed body that was cut in a header passed for whole

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** Four bytes of zstd emptied a graph, and half of an update in gzip was applied.
- **Cause.** The bytes appended to expose a cut in zstd could complete a header. The JDK's gzip stream takes a bad later header for the end.
- **Fix.** `ZstdFrames` asks the decoder whether it stands between frames. Updates use the gzip reader of loads.
- **Test.** `DamagedArchivesTest.ofJoinedMembers`, `CompressedTextTest`
- **Notes.** A cut exactly between two members leaves a valid file, which no reader can tell.
