# 5601: a primary of two regions confirmed writes after its successor was promoted

**Found by** the review of b8b6e82a. The documents had it as a condition of `--switched-off`.

**Showed.** The primary is switched off, the other region is promoted, and the old one is switched on while the link is cut. After 2 s it confirmed writes, which `rejoin` later gives up.

**Cause.** A restarted primary of two regions took its own storage nodes' word that its epoch goes on. They cannot know of a promotion that was made while they were off.

**Fix.** A set that has restarted whole confirms nothing until it hears the other region, or gets `go-alone`. It is the option that lost in 4140, for its cost. The storage nodes' word now counts only for a primary whose confirmed map has no other region left, since a lost region cannot be promoted.

**A failed attempt.** The review's trial deleted that path altogether. A promotion restarts the survivor's nodes, so the survivor of two regions then refused every write: it had nobody to hear from. The new script found that, since it writes in the west before it switches the east on.

**Cost.** A primary of two regions that restarts whole while the other is away needs an operator. Writes still go on in a cut, and through a rolling restart in one.

**Test.** `regions/5601-*.py`.

A move of the primary restarts its nodes too, so a cut just at the end of a move also needs `go-alone`, as 2564's script showed. That refusal could be narrower: the process that enters an epoch knows that it was never off.
