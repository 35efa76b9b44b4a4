# An idle gateway refused its only client

Status: fixed

- **Found by** independent tests that sent one query at a time.
- **How it showed.** After some quick queries, one of 0.9 s got "too many heavy queries are waiting", in 20 of 20 tries.
- **Cause.** A heavy query was judged by the share of the loop that light work had lately left, down to a tenth, although that work had ended.
- **Fix.** A request that is alone on its loop is judged by a whole core, or by its client's limit. If light work then comes, [its pace](../pace.md) carries it through.
- **Test.** `ClientQueuesTest.aLoneHeavyQueryIsNotRefusedForLightOnesThatHaveEnded`
