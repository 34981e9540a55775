# 6048: a `go-alone` that was refused took effect

**Found by** a tester of the operator's tools.

**Showed.** With two of three voters down, `go-alone` exited with 1. The operator promoted another region. The voters came back in the cut, and confirmed writes beside their successor.

**Cause.** The command told each node first, and counted afterwards. The one voter handed the word to its neighbours.

**Fix.** It counts the nodes that answer before it tells any. If too few then agree, it exits with 74, and says not to promote.

**Cost.** None.

**Test.** `regions/6048-*.py`.
