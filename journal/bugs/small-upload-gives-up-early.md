# A small load gives its store seconds, not a load's minute

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** A `/load` of one triple failed after 3 to 10 s while its store was down.
- **Cause.** It commits as an ordinary write, with that patience.
- **Fix.** It is always staged, and each step has a load's patience, within its deadline. A small Graph Store request stays an ordinary write, which fails soon.
- **Test.** `SmallUploadPatienceTest`
- **Notes.** The first fix only tried an unapplied write again. An independent test showed that overlapping ones skip their staging, and then ended with an unknown outcome. Sending it as segments was considered and not done: each would push out a state that is kept for a rollback. Cost: it holds its place among its own store's uploads meanwhile.
