# Keeping erased blocks

## The problem

Every block is erased on the word of the metadata nodes. In a study, `rm -r` and `quota purge` erased a tree's blocks in all three regions within 6 s, with a retention period of 7 days.
A bug in the pruning would do the same, and nobody copies 300 PB elsewhere. So a storage node has to refuse, for a time, by a rule that nothing on the network can change. [backups.md](backups.md) is the other half.

## What was chosen

`blocks/src/kept.rs` puts a block in a second store, durably, before `Disk::erase` or `Disk::replace` lets it go. All five places that erase end in those two functions.
The options were weighed by reading the code. None of the losers was built, so they have no figures.

| Question | Options | Choice, and why |
|---|---|---|
| Where does a kept block lie? | Where it is, with a tombstone, as the study proposed. In a store of its own | Its own. With tombstones every listing, read, confirmation and scrub needs a filter, a block that is written again must be revived, and one that is overwritten needs a second place anyway. Now the live store has not changed, and a node without the setting tests one `Option` |
| How does a long block get there? | A copy. A rename. A hard link, a sync, and the usual removal | The link. A copy reads and writes all that is erased, 20 GB/s at full size. POSIX promises nothing of a rename between two directories when only one is synced, and the simulator's disk would lose both names |
| And a packed one? | Mark its slot. Copy it | Copy. A slot has 3 spare bytes, and a marked block would hold its segment open and have to move with it. On spinning disks all but full blocks are packed, so there the copy is up to 4 MiB, and eight are erased at a time in place of 64 |
| When does it go? | A deadline for each block. Batches | Batches of a sixteenth of the time, each a directory that is removed whole. No index of deadlines can be lost. It costs 3% more room on average |
| What is time? | The wall clock. Cluster time. The disk's own uptime | Uptime, in the name of an empty file, so that a full disk can still count and so come free. Cluster time comes from the metadata nodes. A tick counts as its nominal length, so a stopped process gains nothing |
| The line is missing from the file | Free all. Keep for ever. Keep each batch as it was meant | The last, so each batch has its time in its name. A file that lost the line by accident voids no backup. A shorter setting does apply at once, which is the way out of a full region |
| A disk at 95% | Give up the oldest, as the study proposed. Refuse new files | Refuse. Otherwise whoever can write can erase the backup by filling the disks |
| A surplus copy after a drain | Erase it at once. Keep it | Keep. That it is surplus is the registry's word too. So a drain of such a node always ends with kept blocks, and takes `keep_erased` or `--drop-kept` |

## Two traps

**One id, two texts.** `ReplaceBlock` checks only CRCs, which anybody can forge. Overwrite, erase and erase again, and a forgery would take the true block's place in the batch.
But an id has the digest of its text, so only one text is worth keeping. A block replaces a kept one only if it matches that digest, and a read returns the first copy that does. A test tries all 81 orders of four such steps.

**Rebalancing would never end.** The registry moves volumes off a disk that is crowded. On a keeping disk that frees nothing, since the moved blocks are kept, so it would have moved them all. Now only live bytes make a disk
crowded, and only those must fit elsewhere for a drain. We found this by reading `registry/plan.rs`.

## What is left

- Kept blocks are not scrubbed or repaired, so a span lives on its parity for the whole time. A second keeping region is the remedy.
- The setting guards against the network, and not against root on the storage nodes.
- The cost of erasing on a keeping disk has not been measured, on flash or on spinning disks.
