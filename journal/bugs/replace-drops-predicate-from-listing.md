# A replacement took a used predicate out of the listing

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** After two of three equal graphs had gone, the count of their predicate was zero.
- **Cause.** A load counts a triple once for all its graphs, and a difference took off each triple that it deleted from any.
- **Fix.** If a replacement spans graphs, `TripleCensus` counts the wanted triples while they are compared, and the record sets the counts of the predicates that it touches.
- **Test.** `WholeSourcesTest.predicatesAreCountedRightAsGraphsThatRepeatTriplesComeAndGo`
- **Left.** Replacing one graph, like a plain delete, still takes off triples that another graph has too.
