# Of two long SERVICE solutions at once, one was refused

Status: fixed

- **Found by** the work on other fixes, comparing with 0.2.0. It came in with [charging such solutions](service-solutions-exhaust-gateway.md).
- **How it showed.** Two queries whose endpoint sent a literal of 15 MB, on a gateway of 600 MB: one or both got 429. Of four, all could.
- **Cause.** Each is charged about 200 MB, and a young request that ran short was always refused.
- **Fix.** Up to four young requests wait their turn and begin again, if what they lack is held by work that will end of itself (`MemoryTurn`). One very large answer counts as such work for its first two seconds.
- **Test.** `CallMemoryTest.aYoungRequestWaitsForMemoryThatWorkHoldsButNotForWhatClientsHold`, `GatewayMemoryTest.longSolutionsOfAServiceAtOnceAreTakenOrRefused`
- **Cost.** The endpoint is asked again. With a `timeout` under 10 s the request is still refused.
