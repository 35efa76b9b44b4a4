# A link to a shape that only another gateway had run gave 404

Status: fixed

- **Found by** tests of the console.
- **How it showed.** Running, Clients and Views list all gateways' work, and their links to shapes led to an error. `/shapes/ID`, and its `pin`, `unpin` and `forget`, failed in the same way behind a balancer.
- **Cause.** A gateway looked only among the shapes that it had run itself.
- **Fix.** `ClusterShapes` asks which other gateway has run the shape, and passes the request to the first. That needs level 2. The list at `/shapes` is still one gateway's. An unknown id now costs one message to each gateway, and a second if one is silent.
- **Test.** `ConsoleClusterTest.aShapeThatOnlyAnotherGatewayHasRunIsShownAndSteered`
