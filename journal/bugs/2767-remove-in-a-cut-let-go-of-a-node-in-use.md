# 2767: `admin remove` in a cut said that a node in use had left

**Found by** a tester of the operator's tools. The fix of 2117 had caused it.

**Showed.** For a node that was added since the cut, it exited with 0 and deleted the node's file.

**Cause.** Commands began from the newest map of the nodes that answer. That is safe for one that then sets a map, since the registry refuses a stale one. A command that finds its work done sets none.

**Fix.** `next_map` offers the map to the registry unchanged. The registry takes its own map for a repeated call, and otherwise names its version. So `add`, `replace`, `remove`, `finalize`, `rejoin` and `retire-region` all begin from a confirmed map. Only `credentials` goes by what it hears, so that it works in a cut.

**Options that lost.** `ConfirmMap`: servers of 0.2.0 allow it only to metadata nodes. Confirming only in the branches that find their work done: there are six, and the next would forget.

**Cost.** One more entry in the registry's log for each step. These commands need the primary even when there is nothing to do.

**Tests.** `2767-remove-in-a-cut-lets-go-of-a-node-in-use.py`.
