# A NUL in a datatype stored another literal

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** The datatype's tail moved into the value.
- **Cause.** A term joins the two with a NUL, and was checked afterwards.
- **Fix.** `Term` refuses to join them, whoever calls it.
- **Test.** `ExactTermsTest.aNulInADatatypeIsRefused`
