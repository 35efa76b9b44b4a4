# The address of a JSON-LD context showed a source's secret

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** A dump repeated the token in the address of its context, which then failed. The token was in the reply, in `source list` and in the log.
- **Cause.** The context's failure had that address among the gateway's own words, and only quotes are masked.
- **Fix.** `DumpReader` quotes every failure of a context.
- **Test.** `SourceLeaksTest.norIsOneInTheAddressOfAContext`
