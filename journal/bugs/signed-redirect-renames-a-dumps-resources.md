# A signed redirect renamed a dump's resources

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** `<#Statin>` got a new IRI, with the signature in it, at each refresh.
- **Cause.** The base was the last address of the redirects, as RFC 3986 has it.
- **Fix.** `RemoteFile` takes the address that was given, for `LOAD` too. Dropping only the query would not have covered dated folders and mirrors. A relative JSON-LD context is still looked for beside the file.
- **Test.** `WholeSourcesTest.aLinkThatTheCredentialEarnsIsFollowedAndNamesNoResource`
- **Cost.** Relative IRIs of a redirected file change once.
