# One default spoilt the whole OpenAPI document

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** A default time with no zone made openapi-generator refuse the document, for every query.
- **Cause.** `format: date-time` demands a zone, and `xsd:dateTime` does not.
- **Fix.** A parameter has its format only if its default and its choices keep to it.
- **Test.** `NamedQueriesTest`
