# Member generations

A ledger member was known only by its name, so a replaced process that ran on still counted.

Within an era, each process now has a generation: 0 for a founder, and for one that joins, a number above its name's last, which a majority of the others must accept first (`Enrolment`). Members pass on the highest that they know for each name with every vote, append, announcement and answer to a reader (`MemberGuard`). This is the crash vector of diskless recovery. Nothing is stored, since a member that restarts enrols again and learns the others' numbers then.

A member accepts only the process that it reaches when it calls the name. Otherwise an old machine that is turned on again would displace its successor.

A review noticed that a member which was replaced at level 1 would share generation 0 with its predecessor for ever. So a generation also passes the log's last index. A process that joins at level 1 takes one by itself, and it spreads with the first messages of level 2.

With five members, a candidate may count the old process before another voter tells it better. So a call during which the caller learns a generation fails, and is made again.

| Turned down | Why |
|---|---|
| Comparing a member's address with the layout's | A new machine may get the old host name |
| An id on the member's disk | A cloned disk has the same one |
| Logging each process as a setting | It would have to settle, so a restarted member could not answer readers while most stores are down |
| Taking the generation from the member's barrier | Until then both processes acknowledge appends, to different leaders |
