#!/usr/bin/env python3
"""Owed (semantics.md, rule 1): a program that SIGPIPE ends leaves what it has written, whatever it is called. Any other signal leaves the last version.

Instead only a program by the name of `tee` left its file.
"""
from rig import *

BEGINS = "import os, signal; signal.signal(signal.SIGPIPE, signal.SIG_DFL); f = os.open('f', os.O_WRONLY | os.O_TRUNC)\n"
COPIES = BEGINS + "while piece := os.read(0, 4096): os.write(f, piece), os.write(1, piece)"
FLOODS = "\nwhile True: os.write(1, b'step\\n')"
PIPELINES = [
    ("seq 9999999 | ../another-name f", "", b"1\n2\n"),
    ("seq 9999999 | awk '{ print > \"f\"; print }'", "", b"1\n2\n"),
    ("seq 9999999 | sed 'w f'", "", b"1\n2\n"),
    ('seq 9999999 | "$0" -c "$1"', COPIES, b"1\n2\n"),
    ('"$0" -c "$1" < /dev/null', BEGINS + "while True: os.write(f, b'half' * 999), os.write(1, b'step' * 999)", b"half"),
    ('echo | "$0" -c "$1"', BEGINS + "os.write(f, b'half' * 1_000_000)" + FLOODS, b"half"),
    ('echo | "$0" -c "$1"', BEGINS + "os.write(f, b'half')" + FLOODS, b"half"),
    ('echo | "$0" -c "$1"', BEGINS + FLOODS, b""),
    ('echo | "$0" -c "$1"', BEGINS + "os.write(f, b'1\\n'), os.write(1, b'1\\n'), os.kill(os.getpid(), 15)", b"old"),
]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    (c.root / "another-name").symlink_to(shutil.which("tee"))
    for writer, code, start in PIPELINES:
        (mount / "f").write_text("old")
        # Each of the writers has written to its file by the time that `head` ends.
        subprocess.run(["bash", "-c", f"{writer} | head -c 600000 > /dev/null", sys.executable, code], cwd=mount, stderr=subprocess.DEVNULL)
        found = c.run("cat", "/f")
        promise(found[:4] == start, f"{writer} {code[len(BEGINS):]!r} left {found[:9]}")
