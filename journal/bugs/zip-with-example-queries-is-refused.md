# A zip with example queries was refused

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** `q1.sparql`, `shapes.shex`, `data.ttl.graph` or `table.csv.gz` beside the data failed every refresh. It was never released.
- **Cause.** [The new rule](refresh-skips-files-without-notice.md) took `PREFIX` for Turtle, and any packed file for an inner archive.
- **Fix.** Queries and shapes count as companions, and a packed file is judged by what it unpacks to. A syntax inside a name counts only for a numbered part or a binary file.
- **A first fix** also took `.graph` and `.tsv` for companions, whatever they held. A second tester showed that it then left out triples under such names.
- **Left.** An inner archive, such as `docs.zip`, and a query in a `.txt` file still refuse the zip.
- **Test.** `WholeSourcesTest.aZipIsRefusedIfAPartOfItsDataWouldBeLeftOut`
