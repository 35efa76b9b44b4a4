# A paused voter delayed every later load by two seconds

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** Loads of 0.1 s took 2.1 s.
- **Cause.** Each load waited 2 s for its transfers to all other nodes, and nothing remembered who was late.
- **Fix.** It waits 250 ms, for voters only, and not for one that has been silent since it was last late. In the script, loads take 0.22 s before the pause and 0.21 s during it.
- **Test.** `WritesThroughFaultsTest.loadsDoNotWaitForASilentVoter`
- **Notes.** Cost: a voter that is over 250 ms behind fetches the rest from its peers.
