# A gateway vouched for a log that lacked what it had just read

**Found** by the ledger's simulation, with seed 66302072 at 659f05b16. The code at fault is older.

**Symptom.** A query saw the first version of a forced start. Within 50 ms the ledger lost its disks, and the one store of that start went down. The replaced history started again by itself, and queries went back to it.

**Cause.** A gateway raised its high-water mark for its own writes at once, but for what it had only read every 200 ms. A cold start that asked in between got the old mark.

**Fix.** A gateway raises its mark to its newest catalog before it answers. One that crashes within those 200 ms still forgets what it had only read.

**Test.** `HighWaterScenesTest`.
