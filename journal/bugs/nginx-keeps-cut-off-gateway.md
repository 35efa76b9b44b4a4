# nginx kept using a gateway that could not reach the ledger

Status: fixed

- **Cause.** It asks no `/ready`.
- **Fix.** Such a gateway fails the TLS handshakes of a balancer that has asked for that, and so nginx takes even a POST elsewhere. Rejected on paper: `proxy_next_upstream http_503` does nothing for a POST, and has a dead store take every gateway out; closing on a request fails one POST at each of nginx's new tries.
- **Test.** `BalancersTest.nginxPostsNothingToAGatewayThatIsCutOff`
