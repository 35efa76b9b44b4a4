# A large request that finds no memory for ten seconds is refused late

Status: open

- **Found by** a fixer, with three inserts of 8 MB a second on a gateway of 1,200 MB.
- **How it showed.** Of 44 refusals, two took over 1.2 s, and one of those 13 s.
- **Cause.** From the code: a request that needs more than was set aside waits while it holds its parsed text. Such requests could wait for each other, so each gives up after 10 s.
- **The same** holds for a long answer whose client is past its share of downloads for 10 s.
- **Not tried.** Dropping the parsed form during the wait, and giving old requests room before new ones.
- **Test.** `CallTest.aLargeRequestThatLongFindsNoRoomIsNotRefusedLate`, expected to fail
