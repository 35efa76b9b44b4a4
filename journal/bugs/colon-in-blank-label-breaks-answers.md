# A colon in a blank label broke answers

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** Turtle, TriG and RDF/XML answers did not parse. A patch could not name such a node.
- **Cause.** Labels were printed as they are, in every syntax.
- **Fix.** `StrictLabels` gives such a node another label in those syntaxes and in TSV and CSV. Exports keep the label, and patches accept colons. An `H` row may lack its dot, as rdflib writes `H prev`.
- **Test.** `PatchesTest.aLabelWithAColonCanBePatchedAndSpoilsNoAnswer`.
