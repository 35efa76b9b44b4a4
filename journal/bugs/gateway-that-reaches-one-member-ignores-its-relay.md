# A gateway that reached one member ignored its relay

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** With its links to two of three members cut, a gateway's queries got 503 under steady writes, although its relay reached all three.
- **Cause.** The one member kept sending commits that were newer than the relay's answer. The gateway rightly would not answer from those, but it blamed the relay, shunned it for a second, and turned to a direct round, which could not succeed.
- **Fix.** It takes its feed from the relay instead, and asks it again at once, up to eight times and with no blame. The members, who alone can settle a commit that no majority knows, are asked meanwhile, as for any slow relay.
- **Two fixes failed** on real processes, since each still shunned the relay: beginning the round again three times, and asking the relays again while the direct round waited.
- **Test.** `RelayTest.aNodeThatReachesNoMajorityAsksItsRelayAgain`.
