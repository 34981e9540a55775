# 523: a voter whose disk was over half full never caught up

**Showed.** A voter that used 60% of its disk was away until the log had moved on. It pulled snapshots, filled its disk, and stopped at every start.

**Cause.** Snapshots are written beside the old states. fjall frees those only when their tombstones reach its last level, and a compaction needs room for its whole output.
Under plain writes, a store of under 1 GB took up to 400 MB more for a moment.

**Fix.** An old state is still erased only once its successor is whole and synced. But the room comes back as the node goes along:

- Unless the disk has room for two more stores, snapshots come in *waves* of neighbouring groups, of a third of the free room (`consensus/src/replica/pacing.rs`). The next wave waits until the store has given the room of the last back.
  With almost no room none begins, so the node stays up and `status` says that its disk is nearly full.
- The store runs its own compactions, with tables sized by the free room, and deletes their inputs at once (`store/src/disk/plan.rs`, `compactor.rs`).
- Tables that hold only an old state are dropped whole.

**Why it is safe.** Compactions are still fjall's, with other settings. The one new write is the dropping of tables, which is outside the journal. So all earlier writes are first flushed to tables, and a store that
[loses its journal](108-a-store-without-its-journal.md) cannot go back to a checkpoint that names the dropped state. A state that is partly dropped is garbage like one that is partly erased, and the next start finds it.

**Test.** `523-voter-with-a-disk-over-half-full-never-catches-up.py`, `every_state_is_replaced_on_a_disk_that_is_over_half_full`, `with_little_room_states_are_replaced_in_waves_of_neighbours`, and
`a_store_that_loses_its_journal_never_goes_back_to_a_state_that_it_has_discarded`.

**Cost.** With little room, catching up writes the store about five times. With less than 32 GiB free, tables are smaller than fjall's 64 MiB, and so there are more of them.

**Failed attempts.** Pushing the upper levels down beside fjall's own compactions passed one run of five. A sliding window of snapshots, in place of waves, leaked: a snapshot reached the last level before
the tombstones of its old state, and those are too small for fjall ever to pick. Draining the levels for their sake wrote the store twelve times, and still filled the disk. A keyspace for each share of the groups was not built.

**Left.** [824](824-no-room-for-a-second-copy.md).
