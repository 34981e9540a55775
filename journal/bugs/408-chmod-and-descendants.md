# 408: `chmod` did not reach a writer's descendants

**Showed.** After `chmod 600` on another mount, another user's process below root's daemon read and wrote the daemon's log.

**Cause.** It was judged by the mode that the draft had at its open.

**Fix.** Each lookup brings a draft's permissions up to date, and so does each check for another user than its opener. Once another user has asked for a draft, its bytes go into no other file unless that has the same owner and mode. Users still share a draft, since a job that opens `/dev/stdout` could get no other.

**Test.** `408-chmod-does-not-reach-a-writers-descendants.py`; `a_writers_descendants_have_only_their_own_rights_to_the_real_file`.

**Cost.** A lookup for each such check.
