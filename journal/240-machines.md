# 240 machines of one core

**The question.** On [48 machines](small-machines.md) the gateways had room, and the ledger's leader was two thirds busy at 750 writes a second. What gives way first on the way to 75,000 queries and 3,750 writes a second, and is the excess refused or left to time out?
Packets are most of a relay's and a member's work there, and on one machine they cost a tenth.
