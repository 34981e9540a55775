# 2507: one cut-off voter stopped a repair

**Found by** a tester of the core.

**Showed.** One voter was cut from the others, and a storage node died. Its blocks were not rebuilt until that voter was killed.

**Cause.** As in [2506](2506-one-cut-off-learner-stopped-copying.md). The storage nodes that read the registry from that voter never learnt that they were successors.

**Fix.** That of 2506.

**Tests.** `2507-one-cut-off-voter-stops-repair.py`.
