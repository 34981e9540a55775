# 3405: a put got 500, "the node does not lead that group", on a starved machine

**Found by** one run of `test_all_puts_of_a_busy_key_succeed`.

**Suspected.** That this error, after which the client should ask another node, escapes the retries.

**Settled: it does not.** The message names the last failure of a write whose outcome is unknown. A write ends so only if an earlier attempt may have been taken, and then only at its deadline, or if the cluster's time has gone back.

We ran that test's 32 puts in a loop for two minutes, while each voter was stopped again and again, for random times with these means, and ran for up to 0.25 s in between.

| Mean stop | Puts | 500s | The quickest 500 | With that message |
|---|---|---|---|---|
| 0.3 s | 416 | 0 | | |
| 0.6 s | 64 | 14 | after 34 s | 0 |
| 1 s | 96 | 13 | after 45 s | 1 |

Every 500 came after the timeout of 30 s, and no gateway logged that the time had gone back. So the voters had given no outcome for that long, and 500 is the true answer (G4). Nothing was changed.
