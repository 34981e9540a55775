# 913: a disk whose device was full of something else kept its volumes

**Showed.** In the registry's tests, a disk with no room left and a quarter of its size used kept every place. A copy from another region needs all disks of its volume, so those could never be made.

**Cause.** A disk shed volumes only by the part of its configured size that its blocks took.

**Fix.** A disk without room counts as being as full as one at which writers stop. It sheds one volume at a time to disks that are emptier, and takes none.

**Test.** `a_disk_whose_device_is_full_of_something_else_sheds_all_its_volumes`.

**Cost.** Blocks are moved while the device is full, and moved back when it has room again.
