# Clients showed refusals with no limit or reason

Status: fixed

- **Found by** tests of the console.
- **How it showed.** A client that met its own `--max-cores` looked like one that met an overloaded gateway.
- **Cause.** Gateways only counted refusals.
- **Fix.** `/queries/clients` and the page give the limit, and the message of the last refusal. Both wait for level 2, since a 0.4.0 gateway fails on a field that it does not know.
- **Test.** `ConsoleClusterTest.aClientIsShownWithItsLimitAndWhyItWasRefused`
