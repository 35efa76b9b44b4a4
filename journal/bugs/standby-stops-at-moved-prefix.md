# A standby stopped at a gap in which a prefix went to another store

Status: fixed

- **Found by** reading the follower's design.
- **How it showed.** The follower waited, and named the graph.
- **Cause.** A load sends each graph to the home that it has before the load, also when the load empties that store.
- **Fix.** If a standby's homes cannot become those of the base, it is emptied, and its state then says that it holds no version. Each store claims the empty prefix, which takes its names off the list, and is emptied again. Then the base is loaded. Queries get 503 meanwhile, and `promote` is refused without the folder.
- **Test.** `StandbyTest.aStandbyFollowsAPrefixThatWentToAnotherStoreDuringAGap`, which was expected to fail.
- **Cost.** Such a standby answers nothing for as long as a restore takes.
- **Not chosen.** One commit that replaces data and homes. A load would have to route by homes that the catalog does not have yet, and a record cannot hold 250,000 names.
