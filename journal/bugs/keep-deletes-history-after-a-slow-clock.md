# `backup --keep` deleted its whole window after one run with a clock that was behind

Status: fixed. It was in no release.

- **Found by** a tester of backups.
- **How it showed.** One run had a clock that was 40 days behind, as after a boot. The next, with the right time, deleted versions that were seconds old.
- **Cause.** A chain goes if it ended before the window, and a later one began before it. Both dates came from that one run: it dated the old head anew, and merged a base with that date. The unit test had left the old head's date right.
- **Fix.** A chain has ended only if its last write, which the cluster has dated, is before the window too. And no base is merged while the clock is over a minute behind that write, since a restore to any time in between would get later data.
- **Cost.** An expiring chain's changes are read once more. If the cluster's clock was ahead at a chain's last write, the chain stays that much longer.
- **Not covered.** A base that is taken after a gap still gets the backup machine's date, as in 0.6.0.
- **Test.** `RetentionTest.norIfThatClockHasAlsoDatedTheChainsHead` and `aClockThatIsBehindMergesNoBase`.
