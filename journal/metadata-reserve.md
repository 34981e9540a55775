# A reserve on the metadata disks

**Problem.** A metadata node stops when its disk is full, and the voters of a set hold the same rows. So all stopped at once, and reads with them. See [1306](bugs/1306-full-metadata-disks-stopped-every-voter.md).

**When to refuse.** Refusing when any voter is short would let one machine's stray file stop all writes, where today the set loses a spare. So a short voter tells every metadata node, and growth is refused once its set has no majority that answers and has room. A healthy cluster sends nothing. Other regions' disks refuse nothing, or one region could hold the others hostage.

**How to refuse.** A plain error would be wrong for a repeat of a request that was applied. Shards can log a refusal, but the coordinator cannot. Both already answer `TooLate` after looking for an earlier outcome, so the node sets the request's deadline to zero and renames that answer. No log entry or table is new.

**How much to keep.** Measured with three voters on tmpfs and 16 shards, putting 10,000 files of 1,000 bytes at a time and then removing them with a retention of 1 s. One run each.

| Try | Disk | Outcome |
|---|---|---|
| Refuse below 96 MiB or a third of the disk | 160 MiB | Refused at 43 MiB free. The second removal of 10,000 files filled the disks, and all three stopped. |
| Count what the store's journal has yet to take, and leave the log less | 256 MiB | Nobody stopped, but no room came back, and the second removal was refused for good. |
| Also keep room to compact a small store whole | 256 MiB | Refused after 60,000 files. All were removed without an error, and new directories were taken at once. |

- *Wrong guess: the store takes what it holds.* fjall's journal grows to 64 MB before it is begun anew, and nothing outside the library can hasten that.
- *The log* kept 256 MiB of segments however full the disk was. Now it shrinks to two.
- *Wrong guess: the compaction that follows a snapshot gives room back.* A tombstone is a twentieth of the row that it hides, so those of a small store fit in one table that spans every key, and no step of bounded size can take that down. The library lets nobody choose a step's tables. So a store of up to 512 MiB is compacted whole.
- *A removal takes room* until it is pruned, so on the last third of the reserve it waits, and is then refused. That alone was a deadlock: see [1400](bugs/1400-removals-waited-for-room-that-only-removals-give.md).

**Not measured.** A store above 512 MiB uses the stepwise compaction, which leaves tombstones of up to a sixteenth of the free room where they are. So it gives room back only after a large removal. The simulator's disks have no size, so only real processes test this.
