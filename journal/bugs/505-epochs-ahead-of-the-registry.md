# 505: copying stopped after the primary was restored

**Showed.** `505-copying-stops-after-the-primary-is-restored.py`: disks refused every block of the volumes that had moved since the backup.

**Cause.** They enforced epochs that the restored registry had never reached. And a storage node that kept running followed the registry by a version that had fallen, so it heard of no change.

**Fix.** Before a disk checks or fills a place, it compares its epoch with the site's, and has the registry pass a later one (`PassEpoch`). The registry's changes come with its last
[leap](111-lost-terms-used-again.md). When that rises, a storage node reads all volumes again, and checks its places if any has lost a change.

**Test.** The script, and `505-copying-stops-after-a-restore-under-running-storage-nodes.py`.

**Cost.** One more call. Storage nodes read the table of volumes once after most of the registry's voters have rebooted.

**A test that was changed.** With the simulator's draws shifted, two tests in `lab/tests/keeper/narrow_links.rs` counted 1.5 times the bytes: the scrub came by and audited the span during their reads. Their cluster now has the production
`scrub_period`. Their seeds and limits are as they were.
