# 1402: `admin drain` said that a node in the map does not exist

**Showed.** The audit kept a storage node away for 21 s, started it, and drained it 0.1 s later: "there is no storage node or disk".

**Cause.** The registry forgets a dead disk once its volumes are rebuilt. The command knew nodes only by their disks.

**Fix.** It looks the name up in the map. If the node has no disks and answers, the command waits for it to report them. If it does not answer, there is nothing to move.
A disk that comes back during the drain is drained too, where the command used to fail.

**Test.** `1402-drain-denies-a-node-that-was-given-up.py`.
