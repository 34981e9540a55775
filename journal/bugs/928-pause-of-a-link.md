# 928: any user could hold the name of another's link

**Showed.** A user sent a `Pause` for a symbolic link in a directory that she could not write. Its owner removed the link, and had to wait 10 s to make it again.

**Cause.** A pause takes the right to write the file, and a link has mode 777.

**Fix.** Only a regular file can be paused.

**Test.** `the_mode_of_a_link_lets_nobody_hold_its_name`.

**Cost.** None.
