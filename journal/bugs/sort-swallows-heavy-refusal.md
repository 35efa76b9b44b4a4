# A sort took the heavy lane's refusal for a lack of memory, and ran on in no lane

Status: fixed

- **Found by** an independent test of the fixes to overload. It came in with moving a query to the heavy lane as it runs.
- **How it showed.** With that lane full, 60 of 60 queries whose work was in a sort key got 504, not 429.
- **Cause.** The refusal was thrown through operators, and two of them recover from `OVERLOADED`.
- **Fix.** The refusal interrupts the request, on a holder too, so nothing can go on after it. All 60 now get 429.
- **Test.** `CallTest.aRefusalInTheMiddleOfARunStandsThoughAnOperatorSwallowsIt`
