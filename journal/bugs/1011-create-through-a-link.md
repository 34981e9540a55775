# 1011: outside the primary, a create through a link was told `ENOENT` by the past

**Showed.** `l` leads to `d`, which the east has just made. In the west `mkdir("l/d")` gave `ENOENT`, and so did an open that creates. The link may be outside the mount.

**Cause.** A create does not wait for the primary at the miss of its last name. The mount told that miss by the name alone.

**Fix.** It is the last only if the lookups that led to it spell out the call's path, from the mount point on or from a directory below it, and none found a link. At any other the region catches up.

**Test.** `1011-create-through-a-link-is-answered-from-the-past.py`.

**Cost.** One more round trip for a create whose path has a link or `..`, goes through a bind mount, or is relative and starts at or above the mount's top: 0.27 s for such a `mkdir`, not 0.14 s, with a round trip of 100 ms.
