# Each constant inside a SERVICE made a new shape

Status: fixed

Twenty queries that differed in one drug had twenty shapes, so none recurred.

**Cause.** The shape held the text that is sent to the endpoint.

**Fix.** That text is now a parameter. The shape holds a template with blanks for its constants, which only names the shape and is never sent. History keeps each template's rows. The order of two `SERVICE`s is still not learned: a plan needs trials, and a trial must not send another endpoint a query that nobody asked for.

**Test.** `QueriesTest` compares shapes, and `ServiceAsOneCallTest` checks that each query sends its own constants.
