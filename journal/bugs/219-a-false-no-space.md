# 219: one full disk failed a write with "no space left"

**Showed.** `false-no-space-when-one-disk-fills.py`, in a region of five storage nodes.

**Cause.** A writer that had met a full disk took the region for full if either list of open volumes was empty. So small a region never has coded volumes.

**Fix.** It concludes that by itself only if no volume of copies is open either. The registry's own word counts as before.

**Test.** The script.

**Cost.** When a full disk closes all coded volumes, a writer may store long spans as copies for about three seconds before it is told that there is no space.
