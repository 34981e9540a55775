# 3581: a writer that outlasted the retention could not make its pruned prefix again

**Found by** a tester of the fix of [3347](3347-a-save-remade-a-private-directory-in-the-open.md), which caused it.

**Showed.** Python had a file open under an S3 prefix. A neighbour's delete pruned that prefix, and the retention passed. The close raised `FileNotFoundError`, and the file was not saved. By default that takes a file which is open for over a day.

**Cause.** The save makes a directory again only if the one that was there at the open was only implied. After the retention the history no longer says, and the directory may have been private.

**Fix.** Python's open notes which directories above the file are only implied (`implied::Begun`). If the history of that time has been pruned, the close goes by the note, provided that the noted directory exists nowhere any more. One that was moved is not made again.

**Cost.** One more read for each file that Python opens to write, and two for each implied directory.

**Options that lost.** To take "not known" for "implied" would bring back the leak of 3347. To note at every open of every client would add a read to each publish. A timer that notes only for slow writers would not fire in a stopped process.

**What remains.** A `put` that takes longer than the retention still says "not found". If a noted directory is closed, removed and then forgotten, all while the file is open, it comes back as open as it was at the open.

**Tests.** Both scripts of 3581.
