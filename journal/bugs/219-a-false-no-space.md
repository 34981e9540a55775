# 219: one full disk failed a write with "no space left"

**Showed.** `219-false-no-space-when-one-disk-fills.py`, in a region of five storage nodes.

**Cause.** A writer that had met a full disk took the region for full if either list of open volumes was empty. So small a region never has coded volumes.

**Fix.** It concludes that by itself only if no volume of copies is open either. The registry's own word counts as before.

**Test.** The script.

**Cost.** When a full disk closes all coded volumes, a writer may store long spans as copies for about three seconds before it is told that there is no space.

**A hole.** With six nodes every coded volume has the full disk, so the registry called the region full, and long files were refused beside five empty disks. It now does so only if less than half
of the region's room is free, or no volume of copies has room. Until then long spans are kept as copies, at twice the room, as when a node is dead: `a_few_full_disks_do_not_make_an_empty_region_full`.
