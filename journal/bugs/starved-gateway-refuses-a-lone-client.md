# A starved gateway refused its only client

Status: fixed

- **Found by** the check of the release archive, which ran two clusters of three nodes on the same four cores.
- **How it showed.** Just after a load of the real drug data, one client sent one query at a time, with no `timeout`. One got 429, "too many slow requests are waiting". No answer was wrong.
- **Cause.** A starved loop refused every slow query while any of its work for other nodes was late, and serving copies had just been built. That was read from the code, and then reproduced in virtual time. The real case was not traced.
- **Fix.** On a loop whose requests have come one at a time for a second, only the client's own late work counts. Refusing its one query would end no queue.
- **Test.** `SeatsTest.aLoneClientIsNotRefusedForWorkThatOtherNodesBrought`.
