# A blank node that was stored under the escaped label of another cannot be named

Status: open

- **Found by** a tester of [the fix for labels with colons](blank-label-of-an-answer-finds-nothing.md), which caused it.
- **How it shows.** An earlier build stored a patch's `_:hex-613a62` as it was. Patches now take that label for `_:a:b`, so they miss the old node, and `--undelete` puts its triples on the other.
- **Cause.** Answers in N-Triples print stored labels as they are, and a patch cannot tell which syntax its label came from.
- **Why the fix stays.** Release 0.4.0 never gave such labels, so its users would have had to choose `hex-` and the bytes of a label that needs escaping. Without the fix, every label with a colon is lost to patches and parameters. No second fix was tried.
- **Test.** `StrictLabelsTest`, expected to fail.
