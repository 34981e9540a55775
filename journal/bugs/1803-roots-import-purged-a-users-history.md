# 1803: root's import purged a user's history

**Found by.** The review of f470ff93.

**Showed.** Alice removed a file in a full quota. Root imported a file that she owned, and her removed file could no longer be restored.

**Cause.** Every save by root that set an owner purged that owner's history. The rule was meant for the S3 gateway, which saves an upload's parts as root.

**Fix.** The rule holds only in a directory that counts against a quota that its parent is not under, which only an upload's does. Any other save by root can take only root's history.

**Options that lost.** A field by which the gateway says "for this user" is plainer. But a gateway of 0.2.0 would not send it, and its users' parts would then purge root's history. It was not built.

**Cost.** Such an import is refused until somebody makes room.

**Test.** `roots_save_for_another_owner_purges_nothing_of_theirs` in `keeper/purging.rs`.
