# 407: a user who could only append could read the file

**Showed.** She worked out the id and the key of the tail of a file of mode 622, and fetched its extents.

**Cause.** Both were a hash of things that the appender knows.

**Fix.** The hash also takes the file's id and the tail's last key, which only readers are told.

**Test.** `attacks::write_only`.

**Cost.** None.
