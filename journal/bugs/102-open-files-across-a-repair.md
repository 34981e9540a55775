# 102 and 607: an open file lost its blocks to a repair, and its close succeeded

**Showed.** Repair listed new disks without the blocks of an open file, which it could not read just then. `admin drain` let go of the old disks, which
had the only copies. The close succeeded, and the file was unreadable or had no spare block. It also succeeded if the disks were simply destroyed (607).

**Cause.** A writer relied for ever on the acknowledgements that it had once had. The strays of a file without a record were neither handed back nor counted.

**Fix.** A close asks the disks again for every block that was acknowledged before the close began, or under another epoch (`client/contents/confirming.rs`).
If a listed disk lacks one, the span is read from wherever it still is, and stored anew. If it cannot be read within the timeout, the save is refused. A mount
then sends the file again from its spool. Strays of files without a record are handed back, and count as owed until they are.

**Test.** Both scripts, `102-mount-sends-again-what-its-disks-lost.py`, and the four tests of open files in `lab/tests/keeper/given_up_disks.rs`.

**Cost.** One small call for each block at the close of a file of several spans. A close is refused while more disks of a span are away than it has parity, where
it used to succeed. Writers may now call `ConfirmBlock`. A stray of a young file that was purged is handed back too, and stays until the sweep.
