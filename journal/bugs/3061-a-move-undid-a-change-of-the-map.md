# 3061: `move-primary` undid a confirmed change of the map

**Found by.** A tester of the operator's tools.

**Showed.** `admin set --retention 7d` overlapped a move. Both exited with 0, and a file that was removed afterwards was purged by the old retention. No fault was needed.

**Cause.** A new epoch's map is chosen at the fence, and logged only when the new registry has a leader. Until then the registry had the old epoch's map, and took a change of that. The new map then replaced it.

**Fix.** The registry's leader takes no change until it has logged its epoch's map. It answers a map of an earlier epoch with "outdated", so the command starts over from the new one. That used to end with "a change of the map keeps its epoch".

**Cost.** A change of the map waits up to half a second longer after a move.

**Test.** `a_new_primary_confirms_no_change_of_the_old_epochs_map`, and `3061-move-primary-undoes-a-confirmed-change-of-the-map.py`.
