# Lines waited for ever for a link that had been removed

**Found by** a tester of the clients.

**How it showed.** A log was linked while its lines waited out a cut, and then both names were removed. The lines stayed in the spool, and every rename of a new file with that name gave `EPERM`.

**Cause.** Lines that wait for the end of a link are not sent while the file's last version is linked. The last version of a removed name stays so.

**Fix.** Once that name is gone, the save is sent. The shard refuses it like any save to a removed file, so the log ends with `ESTALE` and its lines become an unfinished version.

**Cost.** One more local read at each try.

**Test.** `2741-lines-that-wait-for-a-removed-link-bar-renames-for-good.py`.
