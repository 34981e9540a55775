"""Owed (M24, M13): `job > tmp; mv tmp final` leaves `final` old or whole, whenever the mount ends and however full its spool is.

Instead a redirection with `2>&1` was not marked in the cluster, and only the mount's memory knew of a private file's unsaved
bytes. This takes jobs to each step, ends their mount, and moves their files on the next mount and on another machine.
"""

import contextlib
import itertools
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

# It answers each word on descriptor 3. It ignores errors, and leaves the last close to its exit.
JOB = """
import contextlib, os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC) if sys.argv[1:] else 1
os.write(3, b"\\n")
for word in sys.stdin:
    with contextlib.suppress(OSError):
        os.fsync(file) if word == "sync\\n" else os.write(file, word.encode())
    os.write(3, b"\\n")
"""
STEPS, WHOLE = ["first", "sync", "second", "third"], b"first\nsecond\nthird\n"
FORMS = {"output": '> "$2"', "both": '> "$2" 2>&1', "private": '"$2"'}


def tell(job, words):
    for word in words:
        job.stdin.write(f"{word}\n".encode()), job.stdout.readline()


def play(c, spool, fault):
    mount, jobs = c.mount("east", "--spool", spool), {}
    for form, step, has_old, mover in itertools.product(FORMS, range(len(STEPS) + 1), (False, True), ("next", "other")):
        # A private file stays movable elsewhere, and its writer hears of a write that fails after a save.
        if form == "private" and (mover == "other" or step == 2):
            continue
        top = mount / f"{fault}-{form}-{step}-{has_old}-{mover}"
        top.mkdir(), (top / "final").write_text("good")
        if has_old:
            (top / "tmp").write_text("of an earlier run")
        command = ["sh", "-c", f'exec "$0" -c "$1" 3>&1 {FORMS[form]}', sys.executable, JOB, top / "tmp"]
        jobs[top.name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0), step
    for job, _ in jobs.values():
        given(job.stdout.readline(), "a job has not begun")
    if fault == "full":
        with contextlib.suppress(OSError):
            (spool / "filler").write_bytes(bytes(16 << 20))
    for job, step in jobs.values():
        tell(job, STEPS[:step])
    c.mounts[mount].terminate() if fault == "stop" else c.mounts[mount].kill()
    c.mounts[mount].wait()
    for job, step in jobs.values():
        tell(job, STEPS[step:]), job.stdin.close()
    given(all(job.wait(60) == 0 for job, _ in jobs.values()), "a job has failed")
    movers = {"next": c.mount("east", "--spool", spool), "other": c.mount("east", "--spool", c.root)}
    time.sleep(5)
    tops = [movers[name.split("-")[-1]] / name for name in jobs]
    moves = [subprocess.Popen(["mv", "tmp", "final"], cwd=it, stderr=subprocess.DEVNULL) for it in tops]
    given(within(120, lambda: all(it.poll() is not None for it in moves)), "a move has not ended")
    for process in map(c.mounts.get, movers.values()):
        process.terminate(), process.wait()
    finals = {name: c.run("cat", f"/{name}/final") for name in jobs}
    return {name: it for name, it in finals.items() if it not in (b"good", WHOLE)}


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    (spool := c.root / "spool").mkdir()
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", spool]).returncode == 0,
        "no small file system",
    )
    try:
        harmed = {name: it for fault in ("kill", "stop", "full") for name, it in play(c, spool, fault).items()}
        promise(not harmed, f"{len(harmed)} moves have published a part: {harmed}")
    finally:
        subprocess.run(["umount", "-l", spool])
