# 103: `admin retire-region` retired the only sound copy

**Showed.** The other region's copies had rotted. The retirement went through, and the file was lost.

**Cause.** It only asked whether each block was there.

**Fix.** It reads every block and checks it, as `check --contents` does.

**Test.** The script.

**Cost.** A retirement reads all the bytes of the regions that stay.
