# One gateway's wrong clock spoiled the stored sign-on keys

Status: fixed

- **Found by** a lead from an independent test, then shown on a cluster.
- **How it showed.** A gateway whose clock was five hours ahead fetched the provider's keys, and then the provider went down. Another gateway, once restarted, gave good tokens 503.
- **Cause.** The stored keys had one time, by the clock of whoever fetched them last. To the others they had expired.
- **Fix.** The record keeps up to three earlier times that its own cannot stand in for. In an outage the keys hold if any of the times is near enough. When to fetch again still goes by the last one.
- **Test.** `ProviderKeysTest`
- **Notes.** The field is optional, so earlier records are read as they are. A time that is ahead stays until it has passed, so an outage that lasts until then finds the keys good for longer than four hours.
