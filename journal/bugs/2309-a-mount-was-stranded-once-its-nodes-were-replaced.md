# 2309: a mount was stranded once its nodes were replaced

**Found by** the review of f470ff93.

**Showed.** A mount was paused while all three metadata nodes were replaced. It gave `EAGAIN` for good, though its cluster file named the new ones.

**Cause.** The cluster file was read once.

**Fix.** A client that reaches no node of a set reads the file again, at most twice a second, and asks one of the addresses that its map lacks. That is in the client, so it holds for the gateway, the console and Python too.

**Options that lost.** Taking the new credential and routes as well. A running client would change its identity unasked.

**Cost.** A file is read twice a second during an outage.

**Tests.** `2309-mount-is-stranded-once-its-nodes-are-replaced.py`.
