# Requests whose clients had gone counted as work to come

300 requests waited for a hung server, and their clients hung up. Each then joined its loop's queue, only to end. A new loop guesses 6 ms for each request in that queue, and far more on a starved core. So the client's next load got 429.

`HungServerTest` failed once in that way, and said only "held up". It now shows the answers. On one core with three busy loops, a script got the 429 in one of three runs.

A wait for another server now wakes ahead of the queue. A request whose wait has failed ends at once, and any other then takes its turn. `OutsideWaitsTest` failed without that.
