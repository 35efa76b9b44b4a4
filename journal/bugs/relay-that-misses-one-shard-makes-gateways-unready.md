# A relay that missed one shard made sound gateways unready

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** With one link of the relay cut, two of three gateways failed `/ready`, although they reached every shard.
- **Cause.** A gateway compared its relay's census with one fixed shard of each store, and believed it about all others. So it also passed `/ready` when it had itself lost another shard.
- **Fix.** It also probes each shard that the relay calls down, and each whose voters its own connections find silent.
- **Cost.** The probes now follow the relay's answer, where they ran beside it.
- **Test.** `SpotCheckTest.oneCutLinkIsNoticedWhicheverShardAndWhoseverItIs`.
