# 6001: `chmod` of a linked file starves while its names change

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** 64 callers each rename their own link of one file. `chmod` of that file exits with 74 after 30 s, while 1,100 renames succeed (Q2). By the code, `touch`, `chown` and `setxattr` suffer alike.

**Cause, by reading.** A change of attributes needs a lock on every name, and learns the names only from its vote. It then releases its locks, that on the list of links too, and lines up behind the others. One of those changes a name, so its next turn has the wrong locks again.

**Fix left to try.** Keep the lock on the list and add only the missing ones, with care for deadlock. Or let the transaction that begins again go first.

**Test.** `6001-chmod-of-a-linked-file-starves-while-its-names-change.py` is expected to fail.
