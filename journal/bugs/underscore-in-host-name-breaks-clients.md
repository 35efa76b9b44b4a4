# `cluster init` took a host name that no client could use

Status: fixed

- **Found by** tests of deployments.
- **How it showed.** With the host `db_1` the node ran, and every command failed with "unsupported URI".
- **Cause.** An underscore is not legal in a host name, and Java's URLs and TLS refuse it. The hosts file allowed it.
- **Fix.** `init`, `add-node`, `add-gateway` and `replace` refuse a name that a URL cannot have, before they write anything. Jena and RDF4J could not reach such a host either.
- **Test.** `DeploymentTest.aHostThatNoUrlCanNameIsRefused`
