# Slow REGEX queries never counted as heavy

Status: open

- **Found by** a tester of overload.
- **How it showed.** One client's queries of 2 to 3 s filled the light lane, and over 70% of others' look-ups and writes got 429.
- **Cause.** A query was judged only by its predicted work, which leaves out functions.
- **Fixed in part.** A gateway keeps a running mean of the processor time that each slow shape took on it (`ShapeCosts`). A query is heavy if that or the prediction is over 100 ms.
- **Test.** `CallTest.aShapeThatTakesMoreTimeThanPredictedBecomesHeavy`
- **Notes.** A shape's first runs are still light, until two have ended.
- **Still open.** Time that replicas spend in functions is not counted, since their pages do not report it. With the tester's script, 276 of 285 look-ups and writes are now answered, but 284 slow queries ran in the light lane, none in the heavy one, and none finished. `HeavyShapesTest` shows it, marked as expected to fail.
