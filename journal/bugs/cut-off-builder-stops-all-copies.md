# A builder that was cut off from the ledger kept every gateway without a copy

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** The first of three gateways lost its link to the ledger, and began a build. The other two waited for it, for 15 and 30 minutes by the code.
- **Cause.** A holder promised its copy for as long as it was building, and a build waits for a snapshot without end.
- **Fix.** A builder whose last try for a snapshot has failed promises nothing, so the next holder treats it as silent, and builds. If all have lost the ledger, each would then build for itself. So a holder that cannot get a snapshot either waits for one, and then asks the others again. The holders of store tables use the same code.
- **Test.** `CutOffLeadersTest.aGatewayBuildsItsCopyThoughTheFirstBuilderIsCutOff`.
