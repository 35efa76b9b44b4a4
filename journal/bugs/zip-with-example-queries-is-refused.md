# A zip with example queries was refused

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** `q1.sparql`, `shapes.shex`, `data.ttl.graph` or `table.csv.gz` beside the data failed every refresh. It was never released.
- **Cause.** [The new rule](refresh-skips-files-without-notice.md) took `PREFIX` for Turtle, and any packed file for an inner archive.
- **Fix.** More endings count as companions, and a packed file is judged by what it unpacks to.
- **Test.** `WholeSourcesTest.aZipIsRefusedIfAPartOfItsDataWouldBeLeftOut`
