# 780: with one user's credential, `restore --at` of a held version did nothing and succeeded

**Showed.** Found by reading the fix of [205](205-restore-at-another-version.md).

**Cause.** It compared the births of ids, but such a user is given veiled ids for removed files. Those seemed younger than the present file, which was taken to mean that it was back already.

**Fix.** It looks the held version up, and draws no conclusion from a veiled id.

**Test.** `replacements::a_user_with_a_credential_of_their_own_can_restore_a_held_version`.

**Cost.** None.
