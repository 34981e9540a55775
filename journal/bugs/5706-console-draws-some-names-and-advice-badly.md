# 5706: the console draws some names and advice badly

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** At 390 px a path of 24 letters in Top is 162 px high. A name of spaces is a link with nothing to see. Advice has raw backticks. A dead storage node leaves its region's card once its blocks have been rebuilt.

**Cause, by reading.** Top's table lacks the phone layout of Files. `names::visible` leaves spaces as they are. Advice is the text of `status`. The card shows the registry's disks, which forgets one that holds nothing.

**Fix left to try.** One small change for each, in `console/page` and `console/src`.

**Test.** `5706-console-draws-some-names-and-advice-badly.py` is expected to fail.
