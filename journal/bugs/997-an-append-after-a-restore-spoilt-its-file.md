# 997: an append after one replica set was restored made its file unreadable

**Showed.** A file that was moved has its entry in one set and its extents in another. The entry's set comes back from a backup, and so the file is shorter again. The next append was confirmed, and then reads failed with "does not match its checksum".

**Cause.** The extents of the lost appends were still there, and the new one overlapped them.

**Fix.** The next append begins a branch of the tail ([1001](1001-a-file-with-two-names-after-a-restore.md)). The lost extents are purged with the file.

**Test.** `appends_take_the_place_of_those_that_were_lost`.

**Failed attempt.** At first an extent took the place of any that it overlapped. If a restore had left a file with two names, appends by one then displaced those by the other.
