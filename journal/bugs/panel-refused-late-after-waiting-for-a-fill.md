# A panel that waited for a fill was refused after nine seconds

Status: fixed

- **Found by** `FeatureFaultsTest`, twice, on a slow host.
- **How it showed.** One panel got 429 after 9 s, for having waited 7.9 s for others.
- **Cause.** Those runs had no trace. In traced runs under the same overload, such panels waited for a view's fill or for their snapshot before they were weighed, or their shape counted as quick. By the time that they proved slow, they were too old to refuse.
- **Fix.** A slow shape is judged before either wait, and [each query of such a shape is judged by its progress](../progress-check.md).
- **Tests.** `ProgressCheckTest`, `ViewsTest.aQueryMayBeRefusedBeforeItWaitsForAFillWhichGoesOn`, `ShapeCostsTest`
