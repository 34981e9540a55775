# 2810: an append follows a stranger's link

**Found by** the review of f470ff93, as a lead.

**How it showed.** Root's Python append to a name in `/` went through another user's symbolic link into a file of mode 600.

**Cause.** The package followed any link at the end of the path.

**Fix.** It refuses a link in a sticky directory that belongs neither to the user, nor to root, nor to the directory's owner, as Linux does.

**Options that lost.** Refusing every link would take away what the manual promises.

**Cost.** One more read for each link.

**Test.** `2810-python-append-follows-a-planted-link.py`.
