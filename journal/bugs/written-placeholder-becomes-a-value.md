# A written `<hindsight:l:0>` became a parameter's value

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** That IRI, or the variable `?l__member0`, stood for the first member of the list `$l`.
- **Cause.** Those were the names of the placeholders that a list is written as.
- **Fix.** A placeholder's name holds a hash of the query's text.
- **Test.** `NamedQueryTest.whatIsWrittenIsNeverTakenForAPlaceholder`.
