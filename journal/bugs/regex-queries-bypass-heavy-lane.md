# Slow REGEX queries never counted as heavy

Status: open

- **Found by** a tester of overload.
- **How it showed.** One client's queries of 2 to 3 s filled the light lane, and over 70% of others' look-ups and writes got 429.
- **Cause.** A query was judged only by its predicted work, which leaves out functions.
- **Fix.** None yet.
- **Test.** `CallTest.aShapeThatTakesMoreTimeThanPredictedBecomesHeavy`, marked as expected to fail.
