# 1037: on some kernels, `exec` saved an empty file that the new program had still to write

**Showed.** On Linux 6.18.44. A process opens a file with `O_TRUNC` and `O_CLOEXEC`, copies the descriptor to its output, and runs a program that is killed. The old version was gone. The first such `exec` also took five seconds.

**Cause.** That kernel keeps the links in `/proc/PID/fd` locked while `exec` closes descriptors. The mount could not see the copy, and a close saves where it cannot tell ([413](413-one-user-hangs-the-mount.md)).

**Fix.** If the links are held up for 20 ms, the mount reads `fdinfo`, which is not locked. It does so on another thread, since a user can hold that up, and never again for a user who has done so for five seconds.

**Considered.** Leaving the save to the release. Then an `exec` that closed the last descriptor would return before the file was saved.

**Tests.** `exec_saves_a_truncation_only_if_it_closes_the_last_descriptor` and `exec_counts_only_descriptors_of_the_same_file`. Without the fix they fail only on such a kernel.

**Cost.** 20 ms for such an `exec` there. A user who has held up `fdinfo` gets the old behaviour.
