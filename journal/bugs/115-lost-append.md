# 115: a lost append took the earlier bytes with it

**Showed.** After the retention period no command brought back the bytes before the append, though two regions had them.

**Cause.** The length that the file had was only in the history.

**Fix.** Each extent has the time of its append. `restore --at` finds the length from that, and copies that much.

**Test.** `115-lost-append-takes-the-earlier-bytes.py`, `replacements::a_lost_append_can_be_undone` (now with a retention of 3 s) and `so_can_one_that_followed_good_appends_whatever_became_of_the_file`.

**Cost.** Store: a time in each extent. Protocol: `GetTailAt`.

**Limit.** The user must name a time before the lost append. Nothing says when that was. A file that was moved is found by its new name, once that time is before the retention period.
