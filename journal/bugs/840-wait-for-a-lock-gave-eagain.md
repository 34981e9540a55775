# 840: a lock that may wait gave `EAGAIN` in an outage

**Showed.** With the primary's majority down, a blocking shared `flock` there gave `EAGAIN`.

**Cause.** A grant looks for the newest version, and passed on the "retry later" of that lookup.

**Fix.** It waits, as a read does. It is not granted at once as in a cut: a region that is cut off can still say which of its versions is the newest, and here the holder could read one that had been replaced before the outage.

**Test.** The script. It also has an SQLite query wait out the outage.

**Cost.** None. A lock that may not wait still gives `EAGAIN`, after twice the timeout. SQLite takes that for a busy database and counts only its own pauses, so its query lasts as long as the outage.
