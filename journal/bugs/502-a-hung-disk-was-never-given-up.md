# 502: a disk whose device hung was never given up

**Showed.** With every sync of one storage node hanging, its disk counted as healthy for ever, and copying into its region stopped.

**Cause.** A heartbeat touched only what the kernel has in memory.

**Fix.** Every five seconds each disk writes a page, syncs it, drops it from the cache and reads it back. A disk whose probe fails, or has taken 20 s, is left out of
heartbeats, and so is rebuilt after `repair_grace`. One that hangs refuses all work but reads at once. The heartbeat does not wait for the probe, so a busy disk does not fall silent.

**Test.** The script, and `a_disk_that_fails_its_probe_counts_as_broken_until_it_passes` in `blocks/tests/disk.rs`.

**Cost.** Two small syncs and a read for each disk every five seconds, so an idle disk never spins down. An empty file, `probe`, stays on the disk.

**A hole, since mended.** A disk stopped counting as failed when its next trial began, and not when that passed. So while a device took seconds over each failure, other heartbeats reported it as sound.
See `a_device_that_is_slow_to_fail_does_not_pass_for_sound_meanwhile`.

**Another.** By reading, a device that took 40 s over each probe counted as sound for the first 20 s of each probe, so its `repair_grace` never ran out. After a late probe it now counts as failed
until one ends in time. See `a_device_that_is_always_late_does_not_pass_for_sound_between_its_probes`. A test in the simulator passed without the fix too, since there the heartbeat is slowed with the probe.
