# 2622: `rm -r out; put -r out` in a full quota timed out

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** `put -r` of 4,000 small files exited with 74, with 291 saved.

**Cause.** Each write needed a loan of its own, and those that waited too long lost their place.

**Fix.** A plan is made for the user's waiting writes too, and they join its loan. Still only the excess is purged.

**Options that lost.** Purging ahead for the writes that wait would cost history if they then failed. It was not built.

**Cost.** Writes of different files cannot share a loan that has replaced versions in it, unless its first write makes a new file.

**Test.** `2622-put-r-after-rm-r-in-a-full-quota-times-out.py`; `writes_take_the_oldest_versions_and_no_more_than_they_need` in `keeper/purging.rs` keeps it exact.
