# A command kept its old access token after an outage

Status: fixed

- **Found by** the independent check of the promises, before the release of 0.6.0.
- **How it showed.** The gateway was away for 45 s just after `--token-file` had been given a new access token. `backup --follow` then exited with "the access token expired", although the file held a good one.
- **Cause.** A new token was sent only once a gateway had accepted a renewal with it, and that was tried for 30 s.
- **Fix.** It is sent unless a gateway refuses it. Trying for longer would not do, since the command's next request could reach the returning gateway before the renewal.
- **Test.** `TokenFileTest`.
