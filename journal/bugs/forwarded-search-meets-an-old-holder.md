# During an upgrade, a forwarded path search under `SILENT` lost its paths

**Found** by an outside check of a rolling upgrade from 0.5.0, before any release had path search. Its proxies counted the failures that old nodes sent to new ones. With six gateways in groups and three of them upgraded, 34 of 60 such searches at an upgraded gateway came back as one empty solution, with status 200.

**Cause.** A query is forwarded as text. A holder of 0.5.0 took `SERVICE path:search` for a call to an address that is not allowed. Without `SILENT` it failed, and the sender turned to the stores. With `SILENT` it hid that failure, as SPARQL says.

**Fix.** A query with a path search is forwarded only from level 3.

**Test.** `ForwardingTest.aPathSearchIsForwardedOnlyOnceTheUpgradeIsFinished`.
