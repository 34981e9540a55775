# 5609: `export` leaves an inherited NFSv4 ACL

**Found by** the review of b8b6e82a, in the page of [4641](4641-export-opened-files-by-an-inherited-acl.md).

**Showed.** The copy of a file of mode 600 keeps an entry that lets a stranger read it, and the command says nothing (I6).

**Cause.** `cli/src/export/node.rs` looks only at `user.*` and the POSIX ACL, and not at `system.nfs4_acl`.

**Fix.** A draft, a directory that is taken and every entry that gets its attributes lose the entries of their NFSv4 ACL that name a user or a group. Those that are only handed on stay, as a POSIX default ACL does. If the share refuses, the entry is not exported.

**Left.** A named user who opens a draft between its making and that call keeps it open.

**Cost.** Two or three more calls to such a share for each entry.

**Test.** `5609-export-leaves-an-inherited-nfs4-acl.py`. Its share is a stand-in on FUSE. No real NFS server has been tried.
