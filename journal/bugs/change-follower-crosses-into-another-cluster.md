# `changes --follow` went on in another cluster

Status: fixed

- **Found by** tests of the change stream.
- **How it showed.** A restored cluster took the address. The follower skipped ten of its writes, and said nothing.
- **Cause.** A position was only a version. Checking the era was left to each reader, and an export did not even give it.
- **Fix.** `/changes` takes `era=`, and answers `VERSION_GONE` unless its history leads through that position. Exports give the era. The command sends it whenever an answer has another, so it still works with gateways of 0.4.0, and prints it for the next run.
- **Test.** `ChangePositionsTest`.
- **Limit.** A reader that sends no era, and `version=` on a query, name only a number, and get this cluster's version of it.
