# A gateway vouched for a log that lacked what it had just read

Status: fixed for forced starts, and open for other gateways' writes

**Found** by the ledger's simulation, with seed 66302072 at 659f05b16. The code at fault is older.

**Symptom.** A query saw the first version of a forced start. Within 50 ms the ledger lost its disks, and the one store of that start went down. The replaced history started again by itself, and queries went back to it.

**Cause.** A gateway raised its high-water mark for its own writes at once, but for what it had only read every 200 ms. A cold start that asked in between got the old mark.

**Fix.** A gateway raises its mark to its newest catalog before it answers.

**After a crash.** One that crashed within those 200 ms still forgot the forced start, with the same result. Now a round that brings another history serves nobody until the mark is on disk. That costs one sync for each forced start, and one comparison in every other round.

**Open.** Within one history, a crash still loses up to 200 ms of what a gateway had only read. That matters only if the gateway that made the write is lost too, and most of the disks that held it are put back. Saving the mark in every round that brings a write would put a sync before nearly every query, so it was not done.

**Tests.** `HighWaterScenesTest.aGatewayDoesNotVouchForLessThanItHasJustRead` and `GatewayWitnessTest.soIsAForcedStartBeforeAQuerySeesIt`. `GatewayWitnessTest.soIsAnotherGatewaysWriteBeforeAQuerySeesIt` is expected to fail.
