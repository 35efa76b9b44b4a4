# Rounds that go straight to the members

**Decided:** a node of a large cluster sends its rounds to four of the five members while they offer room, and through its relays otherwise.

## The problem

On [48 machines of one core](slow-relays.md) a snapshot took 9 of the median query's 13 ms: two paces and two round trips, and a relay whose host stops for 20 ms stops seven gateways.
Without a clock the round cannot go, since a gateway that is cut off cannot tell a quiet ledger from a busy one. But the relay can.

## The rules

1. A write is acknowledged only once a majority knows its version. A round serves only queries that arrived before it began, and returns a version only once a majority knows it. None of that changed, so the routes may mix and race.
2. Each member counts its requests against 2,500 a second a core. It invites 4% more of the nodes every 100 ms while it is under 85% of that, and fewer once its pace passes 8 ms or its cores are 75% busy (`RoomForRounds`). Relays pass the offer on.
3. Each node has a random rank, so the same nodes stay invited, and keep their feeds. An offer that was only on or off would move all nodes at once, and the load with them.
4. A direct round that takes 100 ms longer than three of the quickest is raced by one through a relay, and the node then stays away for 1 to 64 s (`RoundRouter`). That limit does not follow the usual round, so members that are slow for everybody [get less work](ledger-under-load.md).
5. Two of the four are asked for the feed's tail, so that any three answers include one.
6. A member that fails, or owes a node four answers, is asked last.

## The run on 48 machines

**The question.** With five members of eight cores, do 43 machines of one core hold 15,000 queries a second at a p99 of 40 ms, and what does each change gain? Do the supplied balancer files carry that rate from a cold start?
One machine cannot say: its packets cost a tenth as much, and its cores are not taken away by other tenants. 48 is the smallest cluster of such machines that has both relays and the cores for that rate.
