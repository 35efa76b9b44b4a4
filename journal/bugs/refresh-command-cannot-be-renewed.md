# A request for a refresh could not be renewed, cancelled or limited

Status: fixed

- **Found by** a tester of access.
- **How it showed.** `source refresh --token-file` failed when its first token expired, and outran `--max-timeout`.
- **Cause.** Its handler never entered its call, so it was not listed. Nor were the changes of sources and plans, and `/stores`, `/predicates` and `/keys` skipped admission.
- **Fix.** The router enters each call as its row in `Endpoint` says, and lets none succeed without a deadline.
- **Test.** `EndpointsTest.eachThatMayLastIsListedAndCanBeCancelled`, `noneButAProbeIgnoresItsTimeout`, `RenewalTest`
- **Notes.** `/stores` can now get 429, so the commands ask again for a listing that is refused.
