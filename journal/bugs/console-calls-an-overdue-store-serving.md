# The console called an overdue store serving

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** The Stores page said so while its queries got 503.
- **Cause.** The page read only `/stores`.
- **Fix.** It reads `/sources` too, and says "too old".
- **Test.** `ConsoleClusterTest.aStoreThatIsPastItsGreatestAgeIsNotCalledServing`
