# 2590: a link or a copy lost its bytes when their home was restored

**Found by.** Our own reading of the documents, which gave it as a limit.

**Showed.** A link was made after a backup of the set that is its bytes' home, in a directory of another set. After the restore it was listed, and could not be read.

**Cause.** A link is a file that is joined from its source's records. Only the home knew which.

**Fix.** The entry of a joined file repeats up to four *pieces*, as that of a short file repeats its spans. The pass gives them to the home, which makes the join again, with its shares. A piece has the second of its record's birth and a salted hash of its id, and not the id, which would let the reader of a copy lock the original. The home looks through the records of that second.

**Options that lost.** Neither was built. Taking the bytes of another name of the same inode needs no new field, but nothing proves that they are the same bytes, and a copy has no such name. Repeating the ids and layouts would also mend what is left, but every way by which an entry reaches a client would have to strip them.

**Cost.** About 25 bytes for each piece. It is a new field and a new step, so it covers only the links and copies that are made after `finalize`.

**Left.** A file that was joined from inline bytes, or from records that were lost too. The fix of that, [2833](2833-a-young-link-cannot-be-read-after-a-restore.md), puts the whole extent into each new piece.

**Test.** `a_link_can_be_read_after_the_home_of_its_bytes_has_gone_back`.
