"""Owed (G6): root's `revoke` ends a key for good, even if its user has moved its file away and a quota on `/` is full.

Instead the empty file that keeps the name found no room, and the user could move the key back. Here she also tries each way
of hiding that the file has been moved.
"""

import subprocess

from rig import BINARY, Cluster, given, promise, within

RETURNS = [
    "mv aside $KEY",
    "mv aside $KEY && echo >> $KEY",
    'mv aside $KEY && text=$(cat $KEY) && printf %s "$text" > $KEY',
    "mv aside $KEY && truncate -s +1 $KEY && truncate -s -1 $KEY",
    "mv aside $KEY && echo other > $KEY && $TIDEWATER restore /.s3/keys/${KEY##*/}",
    "ln aside $KEY",
]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/home"), c.run("chmod", "777", "/home")
    c.run("issue", c.dir, "user:7:7", user := c.root / "user.toml")
    keys = [c.json("s3", "key", "create", "--user", "7:7")["access_key"] for _ in RETURNS]
    given(len(c.json("s3", "key", "list")) == len(keys), "a new key is not valid")
    for key in keys:
        c.run("--cluster", user, "mkdir", f"/home/{key}")
        c.run("--cluster", user, "mv", f"/.s3/keys/{key}", f"/home/{key}/aside")
    c.run("quota", "set", "/", "--files", "1")
    names = iter(range(1000))
    given(within(30, lambda: c.attempt("--cluster", user, "put", "-", f"/home/{next(names)}").returncode), "no limit")
    for key in keys:
        c.attempt("s3", "key", "revoke", key)
    c.run("quota", "set", "/", "--files", "10000")
    mount = c.mount("east", "--cluster", user)
    given(within(30, lambda: not c.attempt("put", "-", "/room").returncode), "the limit has stayed")
    for key, way in zip(keys, RETURNS, strict=True):
        command = ["sh", "-c", f"KEY={mount}/.s3/keys/{key} TIDEWATER={BINARY}; {way}"]
        subprocess.run(command, cwd=mount / "home" / key, env=c.env(), check=False)
    listed = c.run("s3", "key", "list").decode()
    back = [way for key, way in zip(keys, RETURNS, strict=True) if key in listed]
    promise(not back, f"a revoked key is valid after {back}")
