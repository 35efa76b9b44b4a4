# Smaller faults of the console

Status: fixed

Found by tests of the console.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With two of three nodes down, the page took 20 s to load. | Browsers send `Origin` with module scripts, and a gateway asked the ledger for its rules before any request with that header. Each level of imports waited 2 s. | A page that calls its own gateway needs no allowed origin, so nothing is asked. One script went from 2.03 s to 6 ms. | Timed with `curl`; `CallersTest` checks that other origins are still judged afresh. |
| Clients showed no time limits. | They were not reported. | `/queries/clients` has `maxTimeoutSeconds`, from level 3. | `ConsoleClusterTest` |
| A client that was held to its limit was told of a queue. | The queue that refuses does not know why it is long. | The refusal names the client's limit first. | `ConsoleClusterTest` |
| An axis lost its decimal point for values like 1.5e-9. | The label's leading zeros ran off the chart. | Values under 0.001 have an exponent. | `ConsoleResultsTest` |
| Views did not show a view's constant. | It was left out of the report. | `/views`, which needs `admin` on all stores, has `constants`. | `ViewsTest` |
| Skipped stores were named only on hover. | | They fold out. | `ConsoleTest` |
| Shapes listed one gateway's traffic, and did not say so. | | It says so. | |
