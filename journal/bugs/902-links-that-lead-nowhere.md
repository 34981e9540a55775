# 902: `touch` and `ls` were wrong about a link that leads nowhere

**Showed.** `touch` exited with 0 and made nothing. `ls` said that there was no such file.

**Cause.** `touch` took "exists" from its create for somebody else's success. `ls` only tried to enter the path.

**Fix.** `touch` makes the link's target, and sets the times of a file that somebody else has just made. `ls` lists the link.

**Test.** `transfers::a_link_that_leads_nowhere_is_listed_and_touch_makes_its_target`.

**Cost.** One more lookup when `ls` finds nothing.
