# A writer's family never saw another machine's `touch`

**Found by** a tester of the mount's fixes. `find -mmin +60 -delete` removed a file that had just been touched.

**Cause.** A lookup answers them with the draft, which took in times and extended attributes only for a linked file.

**Fix.** Each lookup of its version gives a clean draft the times and the `ctime`, and any draft the extended attributes, unless its own wait for the save. No other design was tried, and it costs nothing.

**Test.** `2733-writers-children-never-see-anothers-touch.py`.
