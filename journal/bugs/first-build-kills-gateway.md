# A gateway was killed for memory in its first build of a copy (J3)

Status: not reproduced

- **Found by** a run on 40 virtual machines, where the kernel killed one gateway. Its heap's limit was lowered afterwards, and that was never tried.
- **Tried.** A gateway with a heap of 200 MB built its first copy, of 825 MiB, from eight shards on replicas of 300 MB: 12 million triples and twelve literals of 8 MB, under a trickle of queries. No node died, and the gateway's resident memory peaked at 1,182 MB.
- **Not tried.** A machine of 4 GB whose kernel has to choose.
