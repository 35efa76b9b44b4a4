# A large change gave unchanged blank nodes new labels

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** Another store's link to a blank node broke when nine tenths of the other triples changed.
- **Cause.** Clearing and filling the store forgot the stored quads.
- **Fix.** That way now matches blank nodes too, and writes the stored labels. A refresh that could not read the store at its start reads it before it writes.
- **Test.** `WholeSourcesTest.blankNodesStayWhenAllElseIsWrittenAnew`
