# 101: `admin drain` said "switch off" before the last copies were handed back

**Showed.** Three nodes were paused until they were given up, and resumed. `drain` returned at once, and files were lost with the nodes.

**Cause.** A disk's count of the blocks that it owes stayed as it was until its next pass ended. A disk that was silent or forgotten counted as owing nothing, and
any replica of the registry answered, however far behind.

**Fix.** The count is worked out at each heartbeat, and is unknown unless every volume has been visited since its epoch, its silent nodes or its stray writes last
changed. The report says which version of the volumes it knows, and the registry ignores a count from before the disk last left a site. A disk that is silent or
forgotten counts as owing nothing only while its region has no lost span and no suspect volume. `drain` and `remove` use a confirmed read, `ConfirmDisks`.

**Test.** The script, and `a_rack_that_returns_is_not_switched_off_before_it_has_handed_back_its_last_copies`.

**Cost.** A dead node cannot be removed while its region has lost spans: their files must be purged first. Heartbeats and the registry's rows of disks have a new field.
