# 791: a process with over 1,024 descriptors saved an empty file by redirecting

**Showed.** `791-redirection-with-many-descriptors-empties-the-file.py`. The writer was then killed, and the last version was gone. It came with the fixes of 301 and 413.

**Cause.** The mount looks at only so many descriptors. It could not rule out a second open of the draft, and so took any close for the last.

**Fix.** At a draft's first open there can be no other, and the mount does not look.

**Test.** The script.

**Cost.** None. A close by such a process still saves if the copy that it keeps is not among its first 1,024 descriptors.
