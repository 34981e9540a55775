# 3339: far copies of one busy source took turns, and the rest got 503

**Found by** a tester of the clients and connectors. It was a cost of the fix of 3001.

**Showed.** Of 90 copies of one key that was put every 50 ms, 44 got 503 from an idle cluster.

**Cause.** Each copy needed the source's pause for itself, for several round trips.

**Fix.** A gateway's copies of one source share one pause, which ends with the last of them.

**Cost.** The source's writers wait for up to 5 s, and then get as long without a pause of that gateway.

**Test.** `3339-far-copies-of-one-busy-source-take-turns-until-503.py`.
