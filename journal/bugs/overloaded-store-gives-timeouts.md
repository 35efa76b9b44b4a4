# An overloaded store gave timeouts, not refusals

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** Sixteen gateway loops sent one replica twice what it could do. Half of the queries ended in 504.
- **Cause.** A replica started every fragment, and each gateway loop judged alone, from the few requests that it had in hand.
- **Fix.** A replica refuses a fragment while four runs of the same, on the same shard and loop, have been computing for over an eighth of the newcomer's time (`Backlog`). The gateway tries the other copies, and then answers 429, or waits if the request is too old to refuse. A busy copy beside a dead one counts as overload, and not as an unreachable store.
- **Test.** `OverloadedStoreTest`
- **Notes.** Each fragment is judged apart, so overload that is spread thinly over many shapes is still seen only by gateways.
