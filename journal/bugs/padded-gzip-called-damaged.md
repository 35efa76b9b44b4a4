# A compressed file that was padded with zeros was called damaged

Status: fixed

- **Cause.** The zeros were taken for a further member.
- **Fix.** gzip, bzip2 and zstd may end in zeros, if nothing else follows. A file whose later members were all overwritten with zeros, from exactly one's start, cannot be told from that, by `gzip -t` either.
- **Test.** `DamagedArchivesTest`
