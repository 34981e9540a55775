# 819: a hand-over of a group looked like a failure to `status`, `admin remove` and `admin replace`

**Showed.** On a busy machine, `admin replace` and `admin remove` said that a node may hold replicas, and `status` showed a shard without a leader, in a sound cluster. Once, `Client::status` gave up when both live nodes were 1.5 s late.

**Cause.** Each went by a single look. A group has no leader for a moment whenever the leaders are spread anew, as they are after a start or a change of members.

**Fix.** `remove` looks again for up to 10 s, and `status` for up to 1 s, while a group has no leader. The library asks again for up to 6 s if every node is late.

**Test.** `a_moment_without_a_leader_or_an_answer_fails_no_command`.

**Cost.** `status` takes a second longer when a group really has no leader, and up to 6 s when no node answers.
