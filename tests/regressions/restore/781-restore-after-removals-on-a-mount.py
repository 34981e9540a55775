#!/usr/bin/env python3
"""Owed (H1): `restore` brings back a directory as it was when its removal began, on a mount too.

Instead: it went by pauses of 30 s. So it brought back what had been removed just before `rm -r`, and left out what an `rm -r` had removed
before it was interrupted. Runs on a mount that are over 30 s apart are in 923-restore-guesses-what-a-removal-took.py.
"""
from rig import *

FILES = ["1", "2", "a/1", "a/b/c/d/e/f/g/1", "z/1"]

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:
    mount = c.mount()
    shell = lambda script: subprocess.run(["bash", "-ec", script], cwd=mount, check=True)
    files = lambda top: sorted(str(it.relative_to(mount / top)) for it in (mount / top).rglob("*") if it.is_file())

    def make(top, names):
        for path in (mount / top / name for name in names):
            path.parent.mkdir(parents=True, exist_ok=True), path.write_text("bytes")

    def interrupt(top):
        """An `rm -r` that asks before each step, and is killed once it has removed two files."""
        rm = subprocess.Popen(["rm", "-ri", top], cwd=mount, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        while True:
            while (byte := rm.stderr.read(1)) != b"?":
                given(byte, "`rm` has ended")
            if len(files(top)) <= len(FILES) - 2:
                return rm.kill(), rm.wait()
            rm.stdin.write(b"y\n")

    def check(top, how):
        c.run("restore", f"/{top}")
        promise(files(top) == FILES, f"after {how}, `restore` brought back {files(top)}")

    make("twice", FILES), make("mixed", FILES)
    interrupt("twice"), shell("rm -r twice"), check("twice", "two runs of `rm -r`")
    interrupt("mixed"), c.run("rm", "-r", "/mixed"), check("mixed", "`rm -r` and `tidewater rm -r`")

    for top, remove in ("rm", "rm -r rm"), ("find", "find find -delete"), ("python", f"{sys.executable} -c 'import shutil; shutil.rmtree(\"python\")'"):
        make(top, FILES + ["old", "a/old", "gone/1"])
        shell(f"rm {top}/old {top}/a/old; rm -r {top}/gone; {remove}")
        check(top, f"some single removals and `{remove}`")
    for top, remove in ("star", "rm -r star/*; rmdir star"), ("both", "rm -r both/* both"):
        make(top, FILES), shell(remove), check(top, f"`{remove}`")
    make("named", FILES), c.run("rm", "-r", "/named/1", "/named/a/1", "/named/a", "/named/")
    check("named", "`tidewater rm -r` of some entries and then their directory")
    make("deep", FILES), c.run("rm", "-r", "/deep/z/1", "/deep/a/b/c", "/deep")
    check("deep", "`tidewater rm -r` of some entries and then a directory far above them")
    make("spelt", FILES), c.run("rm", "-r", "spelt/z/1", "./spelt/a", "/spelt")
    check("spelt", "`tidewater rm -r` of paths that are spelt in several ways")
    make("linked", FILES), shell("ln -s linked/a link")
    c.run("rm", "-r", "/link/b/c", "/linked/z/../2", "/link/../z", "/linked")
    check("linked", "`tidewater rm -r` of paths that come by a link or by `..`")
