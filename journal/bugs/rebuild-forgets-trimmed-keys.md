# Under large writes a rebuild forgot the keys of the last seconds

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** 15 of 41 keyed writes applied twice.
- **Cause.** A replica trimmed its log before any dossier had fetched the keys in it.
- **Fix.** A part of the log that may have keys goes only once the dossiers have been made to fetch them.
- **Test.** `LogTrimmingTest.keysGoFromTheLogOnlyOnceTheDossiersHaveBeenToldToTakeThem`.
- **Notes.** Cost: trimming a log with keys takes a version.
