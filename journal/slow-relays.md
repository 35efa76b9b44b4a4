# Keeping a slow relay out of the tail

**The question.** On [48 one-core machines](small-machines.md) the p99 was 42.5 ms, and a snapshot's own was 21. Hosts stop a relay for about 20 ms at a time.
Does it help to send each round to a relay that owes this gateway no answer, to hedge earlier, or to give relays fewer rounds? One machine has neither those stops nor the cost of a packet there.
