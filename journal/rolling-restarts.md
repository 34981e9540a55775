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

`rolling_restart` among the end-to-end tests restarts all 21 nodes of three regions (three metadata and four storage nodes each, 16
shards) under `main.toml` at 3,000 calls a second, with every answer checked. It is a debug build, and the machine had a load
average of about 80 on 32 cores, so the waits say little about a quiet one.

In the first run no call failed, and the longest wait was 1,349 ms.
