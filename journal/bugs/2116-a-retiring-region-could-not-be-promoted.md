# 2116: a region that was being retired could not be promoted

**Found by.** The review of f470ff93.

**Showed.** The primary was lost during a retirement. `promote` refused the retiring region, and `retire-region --cancel` needed the primary. With a third region it also refused, if the retiring one had come furthest.

**Cause.** Only an active region may be the primary, and only the registry could make a region active.

**Fix.** A promotion makes the region that was named, and the one that has come furthest, active in the new epoch's map. The command says that the retirement is called off.

**Cost.** That retirement has to be begun again.

**Test.** `a_region_that_was_being_retired_can_take_over`, `tests/regressions/regions/2116-region-whose-retirement-was-interrupted-cannot-be-promoted.py` and `2116-promote-is-refused-while-a-third-region-is-being-retired.py`.
