# 214: `stat` of a link read the past

**Showed.** It denied a link that had just been made, or showed one link's attributes with another's target.

**Cause.** The target came from a second walk, at the time of the first answer. An idle shard's time is behind.

**Fix.** One lookup of the present gives both.

**Test.** `214-stat-of-a-link-reads-the-past.py`.

**Cost.** None.
