# RDF4J could not read a literal with a form feed

Status: fixed

- **Found by** tests of stock clients.
- **How it showed.** 406, although it accepts JSON too.
- **Cause.** Only the best format was tried.
- **Fix.** `Format.answer` runs the query again for the next format, unless some of the answer has been sent.
- **Test.** `ReadParametersTest.whatXmlCannotCarryComesInTheNextFormatThatIsAccepted`.
