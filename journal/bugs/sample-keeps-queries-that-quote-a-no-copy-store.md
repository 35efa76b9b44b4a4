# The warm-up sample kept queries that could quote a `--no-copy` store

Status: fixed

- **Found by** a tester of access.
- **How it showed.** Values of such a store, looked up with `store=drugs`, lay in a gateway's `queries` file.
- **Cause.** A query was judged by the stores that it read, and not by those that its caller could.
- **Fix.** It is judged by the caller's rights. The file has a new format, so that earlier samples are erased, and below level 4 a cluster with such a store takes none from other gateways.
- **Test.** `WarmupTest.keepsNoTextThatCouldQuoteAStoreThatIsNotCopied`
