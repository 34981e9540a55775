# 1815: a drain left too few racks while another node was down

**Found by.** The review of f470ff93.

**Showed.** A drain that was refused with all nodes up was accepted during another node's reboot.

**Cause.** The check counted only the disks that answered, so the racks seemed too few already, and the rule was waived.

**Fix.** The racks must suffice both if the silent disks stay away and if they return. A silent disk that is itself being drained counts in neither case.

**Options that lost.** Counting every enrolled disk as there before would refuse the drain of a dead node, which changes nothing. It was not built.

**Cost.** More drains are refused while a node is down.

**Test.** `1815-drain-leaves-too-few-racks-while-a-node-is-down.py`, and a test in `registry/tests/racks.rs`.
