# 3200: root's chmod follows a stranger's link

**Found by** a tester of the clients, as a lead.

**How it showed.** A user made a symbolic link in `/`, which is sticky and open to all. Root's `tidewater chmod 644` of that name opened the private file that the link led to.

**Cause.** On a mount Linux refuses to follow such a link, by `fs.protected_symlinks`. Of the other clients only Python's append had that rule.

**Fix.** The walk of any write refuses to follow a link at the end of its path, if the directory is sticky and all may write it, and the link is neither root's, the user's nor the directory owner's. `chmod -R` finds its top by such a walk. As on Linux, a link in the middle of a path is followed.

**Cost.** One more read for a write that ends in a link. To change a file behind a colleague's link in such a directory, name the file itself.

**Test.** `3200-roots-chmod-follows-a-strangers-link.py`.
