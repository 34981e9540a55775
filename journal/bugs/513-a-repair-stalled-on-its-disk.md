# 513: a repair that its disk could not take was never given to another

**Showed.** `513-repair-stalls-on-a-disk-without-inodes.py`: volumes stayed a block short for good, while `status` said that they were being rebuilt.

**Cause.** A successor was dismissed only if it was dead, draining or out of bytes.

**Fix.** A device without free inodes counts as full. For every other cause, such as a quota or a node without a route to its peers, a disk reports that it is *stalled* once one of its fills has failed three times
over 30 s. The registry then replaces it wherever a disk that is not stalled fits, and chooses it last for five minutes.

**Test.** The script, `a_repair_that_its_disk_cannot_do_is_given_to_another` and `a_stalled_successor_is_replaced_unless_all_are_stalled`.

**Cost.** A heartbeat has one more flag. If the fault is in the disks that are read, successors are replaced in vain, and what they had copied is copied again.
