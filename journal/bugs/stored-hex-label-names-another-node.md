# A blank node that was stored under the escaped label of another could not be named

Status: fixed

- **Found by** tests of [the fix for labels with colons](blank-label-of-an-answer-finds-nothing.md), which caused it.
- **How it showed.** Earlier releases stored a patch's `_:hex-613a62` as it was. Patches then took that label for `_:a:b`, so they missed the old node, and `--undelete` put its triples on the other.
- **Cause.** Answers in N-Triples print stored labels as they are, and a patch cannot tell which syntax its label came from.
- **Fix.** Any label that Turtle can spell may have been stored, so no prefix is free by construction. The escape's prefix now has 64 random bits, which no earlier release printed. Patches, parameters and restores all undo it, so it is never stored. Every other label means itself, as in 0.5.0.
- **Tests.** `StrictLabelsTest`, and `PatchesTest.theLabelThatAnyAnswerGivesNamesItsNode`.
