# A blank graph with a very long label made a backup impossible to restore

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** With a label of 2 MB, `restore` failed with `URI_TOO_LONG`, and restored nothing.
- **Cause.** It gave the graph its home by a request with the label in its address.
- **Fix.** The label is the body of a `POST /claim`.
- **Test.** `BackupTest.restoreIntoAnotherShapeKeepsDataHomesAndSharedBlankNodes`
