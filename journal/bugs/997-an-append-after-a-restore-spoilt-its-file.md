# 997: an append after one replica set was restored made its file unreadable

**Showed.** A file that was moved has its entry in one set and its extents in another. The entry's set comes back from a backup, and so the file is shorter again. The next append was confirmed, and then reads failed with "does not match its checksum".

**Cause.** The extents of the lost appends were still there, and the new one overlapped them.

**Fix.** An extent takes the place of any that it overlaps. Without lost writes there are none.

**Test.** `appends_take_the_place_of_those_that_were_lost`.

**Cost.** One seek in the store for each append, which was not measured. The blocks of an extent that is displaced are not erased.

**Left.** If a restore has left a file with two names and one tail, appends by one displace those by the other. The runbook says to remove one name ([1001](1001-a-file-with-two-names-after-a-restore.md)).
