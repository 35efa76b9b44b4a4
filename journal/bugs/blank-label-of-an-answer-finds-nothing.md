# The label that an answer gave for a blank node found nothing

Status: fixed

- **Found by** tests of clients.
- **How it showed.** A patch stored `_:n1:2`. The label in a TSV, CSV or Turtle answer silently matched nothing as `$s`, and deleted nothing in a patch. That of JSON or N-Triples got 400, and so did a load of the export.
- **Cause.** [A fix](colon-in-blank-label-breaks-answers.md) gave such nodes a `hex-` label that nothing undid, and allowed colons only in patches.
- **Fix.** Patches and parameters undo that label. N-Triples and N-Quads may have colons in labels, as their grammars of RDF 1.1 allow. A load gives such a new node a label without one.
- **Cost.** At first, [some stored labels could no longer be named](stored-hex-label-names-another-node.md).
- **Tests.** `PatchesTest.theLabelThatAnyAnswerGivesNamesItsNode` and `anExportWithAColonInALabelLoads`.
