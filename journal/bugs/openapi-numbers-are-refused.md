# Numbers that the OpenAPI document gave were refused

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** `0.5` was "not one of [0.50, 1.0]", and `5e-05` was "no decimal number".
- **Cause.** Choices were compared by spelling, and a decimal took no exponent.
- **Fix.** Numbers and times are compared by value, and the query gets the spelling that was declared.
- **A first fix** took those spellings in headers too. A tester of upgrades showed that such a header stops `GET /api` at gateways of 0.6.0, so only calls are respelt.
- **Test.** `NamedQueryTest`
