# With `skip-bad`, good lines beside a long one did not count

Status: fixed

- **Cause.** The parser knew whether it had given a statement, and was replaced after a long line.
- **Fix.** The sinks note it, for every syntax.
- **Test.** `RdfReaderTest.goodLinesBesideALongOneCountAsGood`
