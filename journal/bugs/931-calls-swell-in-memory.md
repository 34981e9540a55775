# 931: a user's calls could take many times her share of a node's memory

**Showed.** Two siblings of [414](414-one-user-fills-a-nodes-memory.md), found by reading. A node was not filled on purpose; the tests show that each bound was missing.

**Cause.** A call was charged its bytes on the wire, but a list of short names or of epochs takes up to twenty times that once it is decoded. And the node adds the whole path to each of up to 258 directories
that a user's write names, after the write has been validated. Below 2,000 directories that makes 4 MB of 5 KB, about as much as a log entry holds.

**Fix.** A user's message is charged twenty times its length. At most 6,144 directories are added to one write; beyond that it finds no such directory.
What is added was at first not charged, which left 48 KiB for each of a user's 32,768 calls. It now counts against her share, three times over for its copies.

**Test.** `a_users_messages_are_charged_for_what_they_may_take_when_decoded`, `the_ancestors_of_deep_directories_do_not_swell_a_call`, and `the_ancestors_that_are_added_to_a_users_writes_count_against_her_share`.

**Cost.** One user has at most 25 MiB of messages waiting on a node, not counting the bytes of blocks. Further calls are told `Busy`, and are sent again.
