# Exporting into an earlier copy that users can reach

## The problem

Root runs `export` each night into one tree, in which users read and may write. It trusted a name, a length and a time there. A user so got root's set-id bit ([5301](bugs/5301-export-gave-a-users-file-to-root.md)),
another user's old files ([5302](bugs/5302-export-handed-old-files-to-the-next-owner.md)), and a successor's new ones ([5303](bugs/5303-export-filled-a-directory-of-its-former-owner.md)).

## Options

All were judged by reasoning, and only the last was built to its end.

| Option | Against |
|---|---|
| LOCAL is a closed wrapper, and only the operator's `mv` publishes the copy | It is safe by construction, but every script's paths change, and a published copy can never be brought up to date |
| Set the owner before filling, and check for local entries at the end | `chown` and `chmod` end nothing that is open. Alice's shell is in `p7/sub`, of mode 755. `p7` goes to Bob with mode 700, and she reads all that arrives in `sub` |
| Also give each directory a new inode when the walk comes to it | Written first. A directory that is only local is never come to, and from it `..` leads to its new parent. So it does for a moment from any old child |
| **Renew the whole local subtree at once, from the bottom up** | Chosen. LOCAL keeps its layout |

## How it works

A directory whose owner, group, mode or ACL would let somebody in or shut somebody out is *taken*: it goes to the exporting user, with mode 1700. If somebody is shut out, each directory below is taken on the way down, and on the way up its entries are
renamed into a new directory with its old attributes. An old descriptor then leads only to deleted directories. The entries are gathered *inside* the taken directory, where nobody can interfere and the next run goes on after a kill.

If somebody gains a right, the run notes the names that it brings up to date there and below, and compares them with the local listing at the end. A file that could not be copied counts as local. The directory that changes is the one left closed, so one `chown` by the operator overrules it.

There is still no file of state. Mode 1700 tells the next run that the former rights are unknown.

**Wrong guesses.** New directories were to stay closed until filled, as before. But the run after an interrupted one then sees every unfinished directory gain rights, and one file removed meanwhile leaves the top closed for good.
Giving an empty directory its rights at once ended that, but the audit rightly demands that a killed run leaves each directory whole or closed. So a new one stays closed, with an extended attribute that has the mode which it is filled for.

## What it costs, and leaves

- A run in which no rights change makes a few more local calls for each directory. A run that shuts somebody out renames every entry below. Neither was timed.
- Working directories below a renewed one are void, those of rightful users too.
- A kill during the renewal leaves directories taken until the next run ([6065](bugs/6065-a-killed-export-took-a-local-directory.md)), and between two renames one under a draft's name. Nothing is deleted.
- LOCAL, a mount point and the directory that holds one keep their inodes. Whoever holds one of the first two open can go on listing its names, and the last stays usable as its own mode allows.
