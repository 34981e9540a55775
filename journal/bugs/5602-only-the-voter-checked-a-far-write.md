# 5602: only the voter checked a far write against a retirement

**Found by** the review of b8b6e82a.

**Showed.** By reading. A voter that passes on a write from afar checks it by its own map. One that had not heard of a retirement could give the region a new file after `retire-region` had looked for the last time.

**Cause.** The leader takes such a write for one of its own region.

**Fix.** The leader refuses a save whose blocks are in a region that is not active, whoever has sent it. Other writes leave nothing in that region.

**Test.** `a_leader_refuses_a_retiring_regions_file_that_reaches_it_from_within_the_primary`.
