# Slow REGEX queries never counted as heavy

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** One client's queries of 2 to 3 s filled the light lane, and over 70% of others' look-ups and writes got 429.
- **Cause.** A query was judged only by its predicted work, which leaves out functions. A first fix counted the gateway's own processor time, at a run's end. Replicas did not report theirs, and runs that all timed out starved looked cheap.
- **Fix.** Each page carries the replica's time. A run is timed as it goes (`ShapeCosts.Meter`), also in an update's `WHERE` and on a holder, and moves to the heavy lane in the middle. A run that was cut off never lowers its shape's mean. A client with four long runs among the light ones loses the benefit of the doubt for new shapes. The script that found it now has 2 in the heavy lane, and all 297 of the others' requests are answered.
- **Tests.** `HeavyShapesTest`, `ShapeCostsTest`
- **Not changed.** Under that flood heavy queries have a tenth of the time, as the manual says, so the analyst's own (3 s alone, `timeout=10`) still do not finish.
- **Cost.** A field in every page, so the protocol's number is raised.
