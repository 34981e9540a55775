#!/usr/bin/env python3
"""Owed: where /proc does not show whether a job sleeps, its steps write at once, and its exit with 0 saves what they leave.

Instead the first write of each step waited two seconds if every `wchan` reads 0, as on many kernels before Linux 5.16.
A preloaded library stands in for such kernels.
"""
from rig import *

LIBRARY = r"""#define _GNU_SOURCE
#define AT_FDCWD -100
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    const char *name = strrchr(path, '/');
    int is_hidden = name && !strncmp(path, "/proc/", 6) && !strcmp(name + 1, getenv("HIDDEN"));
    return syscall(SYS_openat, AT_FDCWD, is_hidden ? getenv("INSTEAD") : path, flags, mode);
}"""
STEPS = 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    given(subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", c.root / "hide.so", "-"], input=LIBRARY.encode()).returncode == 0, "gcc failed")
    for hidden, text in ("wchan", "0"), ("wchan", None), ("schedstat", "0 0 0\n"), ("schedstat", None), ("children", None):
        instead = c.root / f"instead{len(c.mounts)}"
        text and instead.write_text(text)
        c.env = lambda region="east": {**Cluster.env(c, region), "LD_PRELOAD": str(c.root / "hide.so"), "HIDDEN": hidden, "INSTEAD": str(instead)}
        mount, began = c.mount(), time.monotonic()
        subprocess.run(["bash", "-c", f"for n in {{1..{STEPS}}}; do /bin/echo; done > steps"], cwd=mount, check=True)
        promise(time.monotonic() - began < 2 * STEPS, f"with {hidden} as {text}, each step waited two seconds")
        subprocess.run(["bash", "-c", "(sh -c 'printf new; kill -KILL $$'; true) > f"], cwd=mount, stderr=subprocess.DEVNULL)
        promise(c.run("cat", "/f") == b"new", f"with {hidden} as {text}, the mount cannot have known who ended the step")
        (mount / "f").unlink()
