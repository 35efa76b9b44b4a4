# Doubles from a Virtuoso changed their value

Status: fixed for sources, open for `SERVICE`

- **Found by** a tester of sources.
- **How it showed.** A quarter of 200 computed doubles were other numbers in the store, and the float 0.1 became 0.1000000014901161.
- **Cause.** Its `STR` has sixteen digits.
- **Fix.** The query also asks for `?o - xsd:double(STR(?o))`, which any server can answer, and `ExactValue` adds that. Virtuoso's own spelling is kept where it is exact. `bif:sprintf` would have needed a test of the server first.
- **Test.** `RealSourcesTest.aVirtuosoThatEndsAnswersAtAThousandRows`
- **Left.** `SERVICE` gives the six digits that Virtuoso sends: `RealSourcesTest.serviceGivesAllTheDigitsOfAVirtuososDouble` is expected to fail. It would need these columns for every variable of every remote query. The second greatest double is read as the greatest.
