# A query that had moved to another loop seemed never to wait

`ClientLimitsTest` capped a client at a tenth of a core. Its query ran for 3 s on 0.3 s of CPU time, and the list of slow queries said that it had waited for 8 ms. That happened only when the query's own loop was busy, so that a guest fiber did its work on another.

The guest handed back the time that it had computed, but not the time that it had stood in its loop's queue. Admission reads the same clock, to tell a query that others hold up from one that is just long.

The two fibers now pass both times to each other. `ComputationTest` checks that. No release had the bug.
