# A run that moved to another loop forgot its wait

A long run may move to an idle loop. The time that it then stood in that loop's queue was not counted as its request's. So a capped client's slow query showed 0.008 s of waiting out of 3, and admission took such waits for the request's own work.

`ClientLimitsTest` showed it, only when its loop was still busy with an earlier query. The two fibers now pass their time in queues to each other, as they do their CPU time. `ComputationTest` failed without that.
