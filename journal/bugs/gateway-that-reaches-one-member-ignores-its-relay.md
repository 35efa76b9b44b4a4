# A gateway that reached one member ignored its relay

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** With its links to two of three members cut, a gateway's queries got 503 under steady writes, although its relay reached all three.
- **Cause.** The one member kept sending commits that were newer than the relay's answer. The gateway rightly would not answer from those, but then turned to a direct round, which could not succeed.
- **Fix.** It takes its feed from the relay instead, and asks it again, up to three times. Only then does it turn to the members, who alone can settle a commit that no majority knows.
- **Cost.** That last case takes 60 ms longer.
- **Test.** `RelayTest.aNodeThatReachesNoMajorityAsksItsRelayAgain`.
