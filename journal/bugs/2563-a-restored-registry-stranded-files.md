# 2563: a restored registry stranded the files of a set that had lost nothing

**Found by.** A tester of restores.

**Showed.** The cluster grew after a backup of its first replica set. After the restore, files of the second set said "retry" for ever, and `status` said OK.

**Cause.** A span names its volume, and only the registry has that volume's geometry. The restored registry gave the lost numbers out again, to volumes of another geometry. A disk counted a block of another geometry as handed back.

**Fix.** After any leap, the registry's leader asks each storage node once for the volumes beyond its last in which that node has blocks (`metadata/src/volume_search.rs`). It logs no plan that goes by a node that it has not asked. Those volumes are opened first, with the geometry of their blocks (`namespace/src/registry/forgotten.rs`), and the strays are handed to their new disks as usual. Each is audited, so `status` counts what cannot be read yet. A stray of a saved file that still has another geometry than its volume is reported as lost, and stays owed, so no drain lets it go.

A writer can store a block under any number. So none is believed beyond what a cluster with so many disks can have opened.

**Options that lost.** None was built.

- Skipping numbers at a leap. The catalog's ids have no gaps, so that changes a format, and the forgotten volumes would still be missing.
- Making the geometry follow from the number. That has no race at all, but takes placeholder volumes, which a leader of 0.2.0 would give disks to.
- Believing only blocks that have a record. That would page through every lost file while the planner waits, and need the other sets.

**Cost.** One call to each storage node after most of the registry's voters have rebooted. A node that does not answer holds up plans for up to 10 s in every 40. Only existing log entries are used, so it needs no `finalize`. If no disk of a forgotten volume answers before its number is given out again, its files are still lost, but `status` says so.

**A lead.** A registry from before all its disks were drained and removed loses no file: the new disks hand everything back. In one seed a volume stayed degraded, though. By reading, a repair that found a later epoch on its disk while its mirror was behind went on without reporting it. It now waits and tries again, and that seed passes.

**Test.** `keeper/restored_registry.rs`, and `tests/regressions/consensus/2563-restored-registry-strands-another-sets-files-and-status-says-ok.py`.
