# 929: one user's lists of open files cost a stopped client its file

**Showed.** A `read-only` user named 260,000 made-up files to a node outside the primary. With a retention of 20 s, a removed file that another client had open while it was stopped was purged.

**Cause.** It came with [922](922-stopped-client-lost-its-open-files.md). A round pinned the files of all users in the order of their ids, with a round trip to the primary for every 256, and hers came first.

**Fix.** Each user has rounds of their own.

**Test.** `one_users_long_lists_do_not_hold_up_the_pins_of_others`.

**Cost.** None. All credentials that are not bound to one user still share their rounds.
