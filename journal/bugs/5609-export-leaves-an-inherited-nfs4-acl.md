# 5609: `export` leaves an inherited NFSv4 ACL

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in the page of [4641](4641-export-opened-files-by-an-inherited-acl.md).

**Shows.** The copy of a file of mode 600 keeps an entry that lets a stranger read it, and the command says nothing (I6).

**Cause, by reading.** `cli/src/export/node.rs` looks only at `user.*` and the POSIX ACL, and not at `system.nfs4_acl`.

**Fix left to try.** Write an ACL that says only what the mode does, or list the entry as not kept.

**Test.** `5609-export-leaves-an-inherited-nfs4-acl.py` is expected to fail. Its share is a stand-in on FUSE. No real NFS server has been tried.
