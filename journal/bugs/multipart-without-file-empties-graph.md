# A form with no file emptied a graph or a store

Status: fixed

Found by an independent test. A PUT or replacement whose only part was an empty field got 200.

**Cause.** Any part counted as a file.

**Fix.** An empty field is refused, and a browser's unused file input does not count.

**Test.** `WriteReachTest.aFormWithNoFileReplacesNothing`.
