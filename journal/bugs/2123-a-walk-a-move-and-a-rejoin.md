# 2123: a walk loses its instant when disks are nearly full

**Found by.** The review of f470ff93, in the documents. It had two more parts, which now have their own pages and tests: an accepted move ([3484](3484-a-move-to-a-region-that-is-lost-stopped-the-cluster.md), [3485](3485-an-accepted-move-cannot-be-called-off.md)), and a lost region's purges ([3486](3486-a-lost-primary-of-two-regions-purges-listed-files.md)).

**Showed.** A `get -r` is stopped for longer than the retention, while a region's disks are over 85% full and its files are removed. It fails with a true error.

**Cause.** A walk keeps all that anybody removes. So its hold ends at 85%, to leave writers their room.

**Given up.** The commit "Try letting a walk keep half of the room that is left" ended the hold only once writers had used half of the room that was free when the walk began. The script then passed. But a user who had removed all files a minute earlier was told "no space" for one of 3 MiB on disks of 16 MiB, since the walk still kept them. `a_stopped_walk_keeps_no_room_from_a_writer_on_disks_that_are_nearly_full` shows that.

No other threshold would do. If the walk needs the removed bytes, a writer needs their room, and the disks cannot hold both, one of the two must fail. A walk can be run again, and any user can leave one stopped, so the writer comes first.

**How to avoid it.** Walk a snapshot.

**Test.** `tests/regressions/storage/2123-walk-loses-its-instant-when-disks-are-nearly-full.py` is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
