# Long SERVICE solutions at once ended a gateway

Status: fixed

- **Found by** the work on other fixes, trying what the memory account left out.
- **How it showed.** Forty queries whose endpoint sent one literal of 15 MB ended a gateway of 600 MB.
- **Cause.** A solution was charged only once it was parsed, and a parser holds several times its size.
- **Fix.** The request is charged six times its longest page as the bytes arrive.
- **Test.** `GatewayMemoryTest.longSolutionsOfAServiceAtOnceAreTakenOrRefused`
- **Cost.** Of those forty, 39 now get 429 within a second.
