# 103: `admin retire-region` retired the only sound copy

**Showed.** The other region's copies had rotted. The retirement went through, and the file was lost.

**Cause.** It only asked whether each block was there.

**Fix.** It reads every block and checks it, as `check --contents` does.

**Test.** The script.

**Cost.** A retirement reads all the bytes of the regions that stay.

**Two holes, since mended.** Two regions that were retired at once were each let go because the other had a copy. A region that is being retired no longer counts
(`103-two-regions-retire-on-each-others-copies.py`). And a retirement went on after `--cancel` from another terminal had let the region take writes that no check had seen.
It now ends with a refusal (`103-cancelled-retirement-goes-on.py`).
