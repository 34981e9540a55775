# 702: a reader got the end of the file early, once the name had changed

**Showed.** By reading, beside 308 and 611: a reader missed what was appended after another mount's rename, and the last appends before a removal or a rewrite.

**Cause.** The mount looked for a longer version only under the name by which the file was opened.

**Fix.** If that name no longer holds the version, the mount follows the name's history to where it is, or last was, and remembers the place.

**Test.** `a_reader_gets_every_append_whatever_becomes_of_the_name`.

**Cost.** One or two more requests, once for each move. A reader that does not look for longer than the retention period still lost the trail: see [833](833-idle-reader-of-a-moved-file.md).
