# 3344: one link into a closed directory failed Python's listings of its whole directory

**Found by** a tester of the clients and connectors. Release 0.2.0 has it too.

**Showed.** `ls`, `glob`, `find(follow_links=False)` and `rm` of a pattern raised `PermissionError` in the user's own directory.

**Cause.** Each shows a link as what it leads to, and passed on the refusal to look that up.

**Fix.** Such a link is shown as a link, like one that dangles. Only a search that would go on below it still raises, as it does for a closed directory, since it might miss files.

**Cost.** None.

**Test.** `3344-one-link-into-a-closed-directory-fails-pythons-listing.py`.
