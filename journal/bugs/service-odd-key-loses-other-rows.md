# One odd key of a SERVICE lost the rows of other keys

Status: fixed

- **Found by** tests of queries, against Virtuoso 7.
- **How it showed.** The keys `"NaN"^^xsd:double "plain" 7 8` gave one row of three, with status 200. 0.4.0 had that right. As in 0.4.0, one ill-typed key or an `xsd:time` made Virtuoso refuse the batch, which under `SILENT` left every row unjoined. `INF`, durations and XML literals that Virtuoso had printed found nothing.
- **Cause.** Every literal that SPARQL can spell was sent as a term, save a few that were known to be bad. Integers beyond 64 bits and WKT literals are refused too.
- **Fix.** `KeyForm` lists what is known to be good: well-formed, ordinary values of common types. Any other literal is only compared by `STR`, in the filter. Virtuoso's `STR` differs from what it prints for text outside ASCII and for fractions (it prints a duration as `7200.0`), so those are left to the gateway's join.
- **Not chosen.** Leaving every odd key to the gateway: one `NaN` would then ask for the whole answer, which a large endpoint cuts short.
- **Cost.** The endpoint scans for a batch that has an odd key, and that includes keys of a user's own datatype. A key that is not sent needs the whole answer, and the call fails if the endpoint cuts that short.
- **Tests.** `ServiceAsOneCallTest.anOddKeyFindsItsRowAndHidesNoOther`; `anOddKeyStillNarrowsTheAnswer` guards the cost.
