# 517: a region that began with three storage nodes never got large files

**Showed.** `517-region-too-small-for-the-code-never-copies.py`: east had 4+2 volumes before west had its third node. New large files still went into them, and west could never copy those.

**Cause.** The registry opened only volumes that every region could hold, but offered writers all that it had ever opened.

**Fix.** A volume is not offered while a region that holds files has neither a site for it nor enough machines for one. Files that were written earlier still wait for those machines, and are read from afar.
`status` counts them as overdue, and now says how many machines they need.

**Test.** The script, and `a_code_is_not_offered_while_a_region_that_began_later_is_too_small_for_it`.

**Cost.** Meanwhile large files are kept in the narrower code in every region, as in a cluster that was founded in that shape. A client can use its old list of volumes for 30 s more.
