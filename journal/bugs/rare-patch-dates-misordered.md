# Patches with rare forms of dates applied out of order

Status: fixed

- **Found by** tests of clients, who called `NameOrder` alone, and tests of the fix for times.
- **How it showed.** `12-30_2025` and `Wed Dec 31 13:48:00 2025` went after the next year's names. `2025_19May`, `3105202518`, `31052025183000123` and `30Dec25` went by their day. A deleted value stayed, with exit 0. A wider fuzzer also found `Apr-30` after `Jun-01`, and `01-15PM` before `09-30AM`.
- **Cause.** Each form had its own pattern and exceptions, and whatever none of them knew was a counter.
- **Fix.** `DateForm` has one grammar for each kind of date: full, period, short year and no year. `NameDates` takes the fullest kind that fits all names, and weighs two signs that its digits are dates rather than counters or times. With one sign both readings stand, and `NameOrder` refuses them if their orders differ.
- **Failed attempts.** Letting the reading with the closest dates win misread `23-06_2025-08-11`, `01-07_2025-08-10` as two days of August. Finding a short year anywhere in a name refused up to half of the series named `yy-MM-dd-HH-mm-ss`.
- **Costs.** More code, not less: validity alone cannot decide, since counters are a valid reading of every name. Some names that went as text are now refused, such as `Dec30`, `Jan02` or `301224`, `020125`. Names remain a guess: `12-30`, `01-02` are counters, and a month's name with a letter attached, as in `31OctT0341`, is a word. `H prev` is certain.
- **Test.** `NameOrderTest`, whose seeded series cover 23 forms of date with 13 forms of time.
