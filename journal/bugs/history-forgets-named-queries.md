# The history forgot whole named queries

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** With 720 MB of heap and 4,000 names, about 700 vanished minutes after their calls.
- **Cause.** A full history deleted whole series, each of up to a hundred periods.
- **Fix.** It first merges the oldest periods of the longest series. The guide states the limit that remains.
- **Test.** `SlowdownTest`
