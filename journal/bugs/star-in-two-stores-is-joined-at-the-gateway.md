# A star in two stores was joined at the gateway

Status: fixed

- **Found by** an independent study of plans across stores.
- **How it showed.** The latest 20 of 300,000 reports took 15 times as long when two stores divided the reports as when one held them all.
- **Cause.** Patterns travelled together only if one store was their sole source.
- **Fix.** A gateway [lists the subjects that the stores share](../stars-across-stores.md), and sends the star whole for all the others. It now takes 2.3 times as long: 55 ms against 24.
- **Test.** `WholeStarsTest`, and the form `SPLIT_STARS` of `RewriteDifferentialTest`
