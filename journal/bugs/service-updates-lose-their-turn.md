# Rival updates with a SERVICE no longer took turns

Status: fixed

- **Found by** an independent test of the fixes to admission. It came in with [standing aside for other servers](hung-service-stops-look-ups.md).
- **How it showed.** Thirty clients added to one counter, with a `SERVICE` of 150 ms. They committed once in 1.5 s, against once in 0.56 s before.
- **Cause.** The place that such an update gave up was its turn among its rivals.
- **Fix.** It keeps that one, which ends after 5 s in any case.
- **Test.** `CallTest.anUpdateKeepsItsTurnAmongRivalsWhileItWaitsForAnotherServer`
