# A keyed revocation was acknowledged on a standby, and revoked nothing

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** One request was sent to the primary and then to the standby. The token went on working there.
- **Cause.** The keys of administration share the table of the writes' keys, which travels with a backup. Tokens and plans do not.
- **Fix.** A cluster that is given keys notes a scope of its own first, and puts that before the keys of its administration.
- **Test.** `PromotionTest.aKeyedRevocationOnThePrimaryDoesNotStandInForOneOnTheStandby`.
- **Cost.** When it is first given another's data, a cluster forgets the keys of its own earlier revocations and pins.
- **Not chosen.** A scope in every cluster, which would have forgotten them at the upgrade.
