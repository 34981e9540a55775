# A child that mapped to read never saw its parent's pages

**Found by** the review of f470ff93.

**How it showed.** A child mapped its parent's new `numpy.memmap` before the parent had touched it, and read zeros for good.

**Cause.** numpy's early close had saved the draft, and no fault had shown a mapping. So the child was given the saved version.

**Fix.** A writer's descendants find the draft for as long as it is open with `O_RDWR`. Looking at the opener's maps instead would miss a mapping that is made later.

**Cost.** Their reads of such a file bypass the page cache.

**Test.** `1913-child-that-maps-to-read-never-sees-its-parents-pages.py`.
