# A blank password was the root token

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** With an empty `admin.token`, `curl -u anyone:` had every right.
- **Cause.** The file was hashed whatever it held.
- **Fix.** Reading an empty token file fails, so the node does not start. A blank secret is refused before it is compared.
- **Test.** `SecretsTest`, and `EndedAccessTest.aBlankPasswordIsNeverRoot`
