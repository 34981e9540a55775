# 1503: the model followed appends too late

**Showed.** Seed 45 of `random_system_calls_agree_with_the_model`, in one of six plain runs: an `fsync` gave `ESTALE`, and the model allowed only success.

**Cause.** The model was wrong. An idle log takes in others' appends within a second, by rule 7. To keep its worlds few, the model let it do so only at its next read or change. But an *open* shares a draft only if that
has the newest version, so it shows the difference too. The child had shared its parent's file, as rule 8 says, and the parent's `fsync` rightly met the child's conflict.

**Shown by** a pause of 0.9 s after call 149. The seed then disagrees whenever `O_EXCL` wins the race of calls 21 and 22.

**Fix.** Only the model changes. A draft may also have followed before an open, before a grant, and before it lost its name. Random pauses found the last, in seed 1000003, and the grant comes from reading.
Both recorded traces, replayed, fail the old model and pass the new one. The two of [1504](1504-an-open-overtook-a-release.md) fail both. Seeds, limits and calls are the same.

**Wrong guess.** That the periodic save of streams was to blame. Seven runs of all 48 seeds with its period drawn from below 3 ms up to 1 s found nothing. Nor did a pause after *every* call: it makes each stream be saved at once, which leads the seed elsewhere.
