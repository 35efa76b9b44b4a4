# A Virtuoso with twin strings could not be followed

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** "It counted 12,001 triples, and its pages had only 12,000 different ones."
- **Cause.** Virtuoso keeps `"a"` and `"a"^^xsd:string` apart, and rows were counted after they had been merged.
- **Fix.** Paged rows are counted as the endpoint spelt them.
- **Test.** `RealSourcesTest.aVirtuosoThatEndsAnswersAtAThousandRows`
- **Cost.** A second scratch copy of a paged source.
