# A standby of 0.4.0 put an upgraded primary's `--no-copy` graphs in its default store

Status: fixed

- **Found by** tests of the operator's tools, who upgraded in the wrong order.
- **How it showed.** A token that read only the standby's default store got a patient's triple, and `standby` said that the copy was exact.
- **Cause.** From level 2 the stream gives such a graph's home under a digest. The old follower took that for a name, so the real name had no home.
- **Fix.** Such a write has the header `H concealed`, at which the old follower stops and asks for a newer release. A new standby below level 2 says that its upgrade must be finished.
- **Test.** `PromotionTest.aWriteThatListsADigestStopsAnEarlierFollower`.
