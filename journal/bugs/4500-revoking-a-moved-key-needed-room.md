# 4500: root could not revoke a moved S3 key in a full quota

**Found by** following a lead of [testing-the-fixes.md](../testing-the-fixes.md).

**Showed.** A user moved her key's file away, and the limit on files of `/` was reached. Root's `revoke` said "quota exceeded", and the key was served again once she had moved it back.

**Cause.** Such a revocation saves an empty file under the key's name, and that takes room.

**Fix.** A key names the first version of its file, and ends for good once that is moved, appended to, rewritten or restored. The entry shows all four already. The check needs all of them, since each of the others clears the trace of a move.

**Options that lost.** To count `/.s3/keys` in no quota would let any user store files there without limit. A list of revocations in the directory's attributes has a bounded size, and costs each request a read.

**What remains.** A key from before 0.3.0 names no version, so its revocation still needs that room, and says so.

**Tests.** `4500-revoking-a-moved-key-needs-room.py` brings the file back in six ways. `test_users_manage_their_own_keys_and_see_no_other` demanded that a key is served again once its bytes are put back, and now demands the opposite.
