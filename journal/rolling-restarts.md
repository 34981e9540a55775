# Rolling restarts

SIGTERM already handed leaderships over, but nothing told an operator when the next node might go, and nobody had restarted a
whole cluster under load.

## When the next node may go

| Option | Against |
|---|---|
| The node's own `/health` | It cannot know how far the others have got, or whether some other node is down. |
| `ok-to-stop NODE` | It says yes to a second storage node while volumes can spare it, which invites running without a margin. |
| `wait-healthy`, for the whole cluster | One dead node stops the procedure. `--without NODE` is the way on. |

We took the last. Under load no replica is ever level with its leader, so "caught up" means that it has applied what any replica
had when the wait began. And for half a second after a storage node is back, the registry may still hold the report of its earlier
life, so the command wants every node to have answered for a heartbeat before it believes the count of degraded volumes.

## What was measured

Every node of three regions was restarted in turn under `main.toml`, at a fixed rate and with every answer checked. These are
debug builds, on a machine with a load average of 60 to 100 on 32 cores, and each is one run.

| Cluster | Calls a second | Took | Failed or wrong | Longest wait |
|---|---|---|---|---|
| 21 nodes, 16 shards: the test `rolling_restart` | 3,000 | 21 s | 0 | 1,349 ms |
| the same, run again | 3,000 | not noted | 0 | 656 ms |
| 33 nodes, 256 shards: the default dev cluster | 5,000 | 33 s | 0 | 624 ms |

In the last run the longest waits were of writes from the farthest region, while its own metadata nodes were restarted. In the
primary the longest was 133 ms, and no read anywhere took over 131 ms. After the last restart, each second's longest wait was still
170 to 360 ms. Handing over a third of 258 groups took 23 to 71 ms. We did not find out what the 1,349 ms were spent on.

Nothing in the servers had to change for this.
