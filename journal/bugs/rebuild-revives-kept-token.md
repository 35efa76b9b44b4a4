# A later rebuild brought back the revoked token of an interrupted one

Status: fixed

- **Found by** two independent tests, of the operator's tools and of a record of requests.
- **How it showed.** The second rebuild printed the same secret, which worked again.
- **Cause.** The command reused `rebuild.token` whenever that existed.
- **Fix.** Each run makes a new token, and adds it to the file.
- **Test.** Only scripts outside the suite.
