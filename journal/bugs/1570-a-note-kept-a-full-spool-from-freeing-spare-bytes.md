# 1570: a note kept a full spool from freeing its spare bytes

**Showed.** By reading. A stream that waited for the end of an outage got `ENOSPC` from a full spool, and so failed for good, although the spool held copies of bytes that the cluster had stored.

**Cause.** The stream's note tells the next mount which bytes the spool's file has, and that mount would take holes for zeros. So `Spool::shed` did nothing while there was a note, which is all through an outage.

**Fix.** Shedding has two steps. The spool first stops counting on the bytes, so that the next note leads to the cluster for them, and makes the holes once the old note has been replaced or dropped.
A write that finds the spool full has the note replaced at once, and tries again. If not even the new note fits, the old one is dropped first, and a mount that is killed in that moment leaves the bytes without a note.

**Test.** `a_waiting_stream_gives_up_its_spare_bytes_when_the_spool_fills`.
