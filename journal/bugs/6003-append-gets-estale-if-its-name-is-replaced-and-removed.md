# 6003: an append gets `ESTALE` if its name is replaced and removed

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** Python's append raises `ESTALE`, and its bytes are dropped (Y8). Through mounts, 11 of 345 closes failed so, and their lines became unfinished versions. No confirmed line was lost.

**Cause, by reading.** The shard says `Outdated`, since the file under the name has another home than the new bytes. `store_at_new_home` (`client/src/writer.rs`) looks the name up, and gives up if it is free by now, which is just when the same save would succeed. The mount's `find_home` has the same shape.

**Fix left to try.** Try a plain append again after every `Outdated`, and store anew only if the home differs.

**Test.** `6003-append-gets-estale-if-its-name-is-replaced-and-removed.py` is expected to fail.
