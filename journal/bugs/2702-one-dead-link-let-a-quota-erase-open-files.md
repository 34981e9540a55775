# 2702: one dead link between two voters let a quota erase open files

**Found by.** A tester of the core.

**Showed.** Two voters lost only the link between them. `quota purge` then erased 20 and 30 of 60 open files.

**Cause.** A node that had been silent for 9 s was taken to have lost its clients, though it was silent only to the one that asked. The page of 1802 named this as a cost, and it had no test.

**Fix.** Up to four other nodes of the silent one's region put the question to it. It counts as silent only if none gets an answer.

**Options that lost.** `PassOn` serves only callers of its own region, and the silent node may be abroad. Clients could name their files to a majority, at two or three times the calls from 40,000 mounts. Neither was built.

**Cost.** While a node is down, each question takes up to four more calls.

**Test.** `2702-one-dead-link-lets-a-quota-erase-open-files.py`, and `readers_keep_their_files_while_two_voters_have_lost_their_link`.
