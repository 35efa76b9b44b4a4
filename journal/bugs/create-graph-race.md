# Two `CREATE GRAPH`s of one name both succeeded

Status: fixed

Found by an independent test. In 40 of 40 rounds.

**Cause.** The check for an existing graph went through a look-up that noted nothing.

**Fix.** A write asks about the data through `Reads`, which notes every answer, and `Commits` attaches the notes to every commit.

**Test.** `GraphRacesTest.oneOfTwoCreatesWins`.
