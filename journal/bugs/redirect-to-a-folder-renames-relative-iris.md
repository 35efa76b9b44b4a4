# A redirect to a folder renamed relative IRIs

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** After the usual 301 from `/drugs` to `/drugs/`, `<aspirin>` became `/aspirin`. It was never released.
- **Cause.** [The fix for signed links](signed-redirect-renames-a-dumps-resources.md) made the given address the base, whatever the redirect.
- **Fix.** The base follows redirects while they are permanent or only add a slash, and have no new query.
- **Test.** `WholeSourcesTest.relativeIrisFollowAMoveAndNoLinkThatMayChange`
- **Cost.** A file behind a temporary redirect, as PURLs use, still changes its relative IRIs once.
