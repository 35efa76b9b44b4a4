# Patches named by a date and a time applied by their day of the month

Status: fixed

- **Found by** tests of clients.
- **How it showed.** `p_01-06-2025-02-30` applied before `p_31-05-2025-02-30`, and a deleted value came back. So did `p_01062025183000`.
- **Cause.** A year was not taken to end a date if what followed looked like a month and a day, or was a digit. One such name made the whole series undated.
- **Fix.** `NameDates` also reads dates before a time, and uses that if it finds more of them. If every name can be read with its year first too, and the orders differ, the series is refused.
- **Test.** `NameOrderTest`. [Some rarer forms](rare-patch-dates-misordered.md) came later.
