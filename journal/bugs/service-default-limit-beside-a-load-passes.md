# An endpoint's default limit passed for growth

Status: fixed

- **Found by** tests of queries.
- **How it showed.** An endpoint with a default limit of 100 grew from 60 to 150 rows after the count. The answer had 100 rows and status 200.
- **Cause.** A longer answer to `LIMIT 101` was taken for further growth, though the first query had stated no limit.
- **Fix.** A query that follows a count states the count's own limit, which the endpoint has just accepted.
- **Test.** `ServiceAsOneCallTest.aDefaultLimitDoesNotPassForGrowthSinceTheCount`.
