# Retiring a primary

**Problem.** After a promotion two clusters took writes, and the new one lacked the old one's last.

| Option | Against | Built |
|---|---|---|
| The primary holds a lease from its standby | A standby's outage would stop the primary | No |
| `backup --follow` stops the primary when it sees a mark in the folder | Its token only reads, and it may be dead. Writes are lost until it looks. | No |
| `promote` stops the primary, fetches its last writes, and only then promotes | It needs that cluster's address and a token | Yes |

**The fence** is the ledger rule that a standby already has. A retired cluster is in a standby's state that no follower accepts. So it holds for every gateway, outlives a forced start, and works on a primary of 0.4.0. Only retiring a cluster that was itself promoted needs level 2.

**The address** goes from `backup` into the folder, and from the follower into the standby's settings, so `promote` finds it with no option and no folder. The cluster there must have the standby's era, since a balancer may have been switched already. The standby's token is never sent there: whoever can write to the folder could collect it.

**The order** is the folder, the standby's health, the fence, the last writes, the promotion. So the primary is not stopped for a standby that cannot take over, and each step can be repeated. The last writes come straight from the change stream. Only after a gap or a released prefix do they take a whole backup in the temporary folder, during which neither cluster takes writes.

**A primary that answers 401 stops the promotion.** It is alive, and would go on acknowledging writes. So does any address that takes a connection. Only a primary with no such address, among all its gateways, is taken for lost.

**Its readers need time to move,** and its answers are right until the new primary takes a write. So it gets a lease. `promote` first notes that in the standby's settings, and then ends the handover. Each old gateway answers for 8 seconds from its last request that saw the handover still under way. The new primary's gateways hold writes for 9 seconds from when they learn of the promotion, and then drop the note. Only the rates of clocks matter. A standby below level 2, or one that is promoted already, gives no lease.

Having the first write silence the old primary would save the wait. But gateways would need that cluster's address, certificate and a token, and the lease as well for when it cannot be reached.
