# 3330: root's import followed a stranger's link at its target

**Found by** a tester of the clients and connectors. Release 0.2.0 has it too.

**Showed.** A user made the link `/projects` to a colleague's private directory. Root's `import SOURCE /projects` gave that directory the source's owner and mode. `put -r` and `cp -r` filled it.

**Cause.** The fix of [3200](3200-roots-chmod-follows-a-strangers-link.md) is in the walk of a write. These commands find their target by a read, and then write below it.

**Fix.** `import` finds its top by the walk of a write. So does the call that makes a directory unless it exists, if it meets a link. `put -r`, `cp -r`, `mkdir -p` and Python's `makedirs` all use that call.

**Cost.** `mkdir -p` of a stranger's link in a sticky directory is refused, as it is on Linux.

**Test.** `3330-roots-import-follows-a-strangers-link.py`.
