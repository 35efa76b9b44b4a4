# An overloaded store gave timeouts, not refusals

Status: open

- **Found by** a tester of overload.
- **How it showed.** Sixteen gateway loops sent one replica twice what it could do. Half of the queries ended in 504.
- **Cause.** A replica started every fragment, and each gateway loop judged alone, from the few requests that it had in hand.
- **Fix.** None yet.
- **Test.** `OverloadedStoreTest`, marked as expected to fail.
