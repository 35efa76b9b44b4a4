# A few functions differed from XPath

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** `REGEX("ac", "a#b", "x")` was true, `\s` matched a form feed, `fn:concat(1.0, 01)` was `"1.001"`, and a product of over 4,096 digits was unbound, so that its row was silently dropped.
- **Cause.** The first two followed Perl on purpose, against the manual. `fn:concat` did not cast, and a long result counted as an overflow.
- **Fix.** They follow XPath, and only Perl's own `(?x)` allows comments. A long result is `LIMIT_EXCEEDED`.
- **Test.** `values.txt`, and `ValuesTest.aResultWithTooManyDigitsFailsTheQuery`
