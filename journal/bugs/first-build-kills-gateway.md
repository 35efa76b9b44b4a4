# A gateway was killed for memory in its first build of a copy (J3)

Status: fixed

- **Found by** a run on 40 virtual machines, where the kernel killed one gateway. Its heap's limit was lowered afterwards, and that was never tried.
- **Tried.** A gateway with a heap of 200 MB built its first copy, of 825 MiB, from eight shards on replicas of 300 MB: 12 million triples and twelve literals of 8 MB, under a trickle of queries. No node died, and the gateway's resident memory peaked at 1,182 MB.
- **Tried again** with that machine's sizes: a heap of 737 MB and a limit of 2,147 MiB. A copy of 12 million triples from 16 shards took 83 MiB, and resident memory rose from 992 MB to a peak of 1,172. That is far below the limit, and rules out only a large fixed cost.
- **Likely causes.** The heap was too large for that machine, and the C library kept 388 MB of freed memory; [both were mended](../small-machines.md). A build's tables of ids (`TermMerge`) did not count against the copy's limit either. With 16 shards of numbered IRIs they take a build to 1.28 times its result, where a tenth is allowed.
- **Fix.** Those tables count now, and may take the copy's slack. A build that would pass that ends, and the gateway is given less data.
- **Cost.** Such data that would fill over 86% of the limit no longer gets a whole copy.
- **Test.** `BuildRoomTest`. The kill itself was never reproduced.
- **Not tried.** A machine of 4 GB whose kernel has to choose.
