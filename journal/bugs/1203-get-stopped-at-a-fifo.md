# 1203: `get -r` stopped at a FIFO

**Showed.** It said "invalid argument", and left out the files that it had not finished.

**Cause.** All that was not a link was opened as a file.

**Fix.** FIFOs and sockets are made anew, as by `cp -r`. Devices are not, since one that is harmless on a `nodev` mount would open a device of the machine. They are named once the rest is copied, and the exit code is 1.

**Test.** `transfers::a_tree_is_copied_out_with_its_fifos_and_sockets_but_without_its_devices`.

**Cost.** None.
