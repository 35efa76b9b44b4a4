# A partial answer with status 206 was not paged

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** Every refresh failed with that status, and with no word of the endpoint.
- **Cause.** Virtuoso's marks were looked for only under 200, and the body of an error was dropped.
- **Fix.** They count under any status, and a failure quotes the first 300 characters of an endpoint's own message.
- **Test.** `WholeSourcesTest.anAnswerThatIsMarkedAsPartialIsReadInPages`, `anEndpointsOwnErrorIsPassedOn`
