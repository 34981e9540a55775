# Tests that failed once under load

## The trial of accidents

A mount in the north began a read 8 s into a cut of 40 s, and got `EIO` 1.5 s after the heal. Its record shows that others had replaced the file several times as the cut began. Retention is 11 s in that trial, and the region's grace 15.
So the version that the north listed, and had not copied, was due to be purged. That is the limit in [limits.md](../docs/limits.md), and the checker did not know it. It needs a replacement just at the cut, hence its rarity.

The checker now excuses `EIO` only from a read, in a region that was cut off for longer than its grace, if the read ended after that grace and began less than 10 s after the heal, and if the file was written by then.
In a ledger, the last condition is only that some file was removed or replaced. A table test plants each other case. The trial's seed, load and times are the same.

## `s3::regions_and_outages`

It sent `SIGSTOP` to the metadata nodes, and its next request got 200. One thread takes that signal, and the others answer until it gets a core. `dev` and the Python tests already wait for every thread, and this test now does too.
We did not see the failure again, so that cause is inferred.

## The scripts of bug 125

They call a file unreadable after one second, with 32 readers at once, and so can fail on a starved machine. `3f33fc6b` gave such a file a second read of 20 s. The audit pointed out that the hand-on of stray blocks could then hide the bug, so that was taken back.
It also found that any removal in a round excused the `EIO` above. Now the read's own path must have been removed, replaced or moved.

## Held bytes and promotions

The relay delivers at a heal what it has held, so a write that only the lost region should have can reach a survivor. The runbook now heals after `promote`, and still expects that write in the export.
The tests on a mount and after an upgrade, and the audit, already heal after the promotion or never.

## The simulator broke the operator's word

Seed 13 of `reaping_races_moves_restores_repair_and_every_fault…` ended with a diverged voter: the registry had lost a committed entry. Marks were trusted, and the fault "old disk" had rolled a rebooted voter's log and mark back together.
That is just what `--trust-marks` promises never happens. The fault for whole machines turns trust off first, but this older one did not look. The node judged itself whole, and made a majority with the voter that had been left out.

Under trust that fault now rolls back the data and leaves the mark, which the node must notice. Without trust it is as it was. No seed or limit changed. It can still break the word while trust is being switched.

## A mount's memory

`a_million_entries_are_listed_in_bounded_memory` allows 400 MiB. Three runs peaked at 379, 401 and 410. We did not find what had grown, or since when.
A mount now trims its inodes beyond 70,000 and not 100,000, and the first run of that peaked at 361. The price is that a tree between those sizes no longer stays with the kernel. The test is unchanged.
