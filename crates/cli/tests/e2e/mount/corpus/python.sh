# Python's own library.

# Runs the program on standard input, which may use ROUND and OTHER.
py() { python3 -c "import os, signal, subprocess, sys; ROUND, OTHER = $ROUND, '$OTHER'
$(cat)"; }

case_a_checkpoint_outlives_preemption() {
  { py || echo "status $?"; } 2> /dev/null <<'END'
import tempfile
for step in range(ROUND * 3, ROUND * 3 + 3):
    temporary = tempfile.mkstemp(dir=".")[1]
    with open(temporary, "w") as file:
        file.write(f"step {step}"), file.flush(), os.fsync(file.fileno())
    os.replace(temporary, f"checkpoint-{step}")
    if os.path.exists(f"checkpoint-{step - 1}"):
        os.remove(f"checkpoint-{step - 1}")
os.kill(os.getpid(), signal.SIGKILL)
END
}

case_tempfile() {
  py <<'END'
import shutil, tempfile
with tempfile.TemporaryFile(dir=".") as file:
    file.write(b"x" * 5_000_000), file.seek(4_999_990), print(file.read(), os.fstat(file.fileno()).st_nlink)
with tempfile.SpooledTemporaryFile(10, dir=".") as file:
    file.write(b"y" * 20), file.seek(0), print(file.read())
with tempfile.NamedTemporaryFile("w+", dir=".") as file:
    file.write("for a child\n"), file.flush()
    subprocess.run(["cat", file.name], check=True), shutil.copy(file.name, "copied")
with tempfile.NamedTemporaryFile("w+", dir=".") as file:
    subprocess.run(f"echo from a child > {file.name}", shell=True, check=True)
    print(file.read(), open(file.name).read())
with tempfile.NamedTemporaryFile("w+", dir=".") as file:
    subprocess.run(["sort", "-o", file.name, "copied"], check=True)
    subprocess.run(f"echo more >> {file.name}", shell=True, check=True)
    print(file.read())
with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as file:
    file.write(f"renamed while open {ROUND}"), os.rename(file.name, "published")
with tempfile.TemporaryDirectory(dir=".") as directory:
    left_open = open(f"{directory}/file", "w")
    left_open.write("z"), left_open.flush()
left_open.close()
directory = tempfile.mkdtemp(dir=".")
with open(f"{directory}/file", "w") as file:
    file.write("its directory moves"), os.rename(directory, f"directory-{ROUND}")
END
}

case_files_that_are_never_closed() {
  py <<'END'
open("dropped", "w").write(f"{ROUND}")
kept = open("kept", "w")
kept.write(f"{ROUND}")
os.write(os.open("raw", os.O_WRONLY | os.O_CREAT), b"%d" % ROUND)
kept.flush(), os._exit(0)
END
  py <<'END'
file = open("before-exec", "w")
file.write(f"{ROUND}"), file.flush(), os.execvp("cat", ["cat", "before-exec"])
END
}

case_every_mode_of_open() {
  py <<'END'
import fileinput, pathlib
for mode in ["w", "a", "r+", "w+", "a+", "r+"]:
    with open("file", mode) as file:
        file.write(f"{mode} in {ROUND}\n"), file.flush()
        print(file.tell(), os.path.getsize("file"), repr(open("file").read()))
with open("file", "r+") as file:
    text = file.read()
    file.seek(0), file.write(text.upper()[:-3]), file.truncate()
for line in fileinput.input("file", inplace=True):
    print(">", line, end="")
pathlib.Path("touched").touch(), os.truncate("touched", ROUND)
with open("talk", "w") as writer, open("talk") as reader:
    for n in range(3):
        writer.write(f"{n}\n"), writer.flush(), print(reader.readline(), end="")
END
}

case_seldom_used_calls() {
  py <<'END'
import fcntl, mmap, socket, threading
def create(name, flags=os.O_TRUNC, mode=0o644):
    return os.open(name, os.O_RDWR | os.O_CREAT | flags, mode)

os.write(fd := create("switched"), b"abc"), os.lseek(fd, 0, 0)
fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND), os.write(fd, b"d"), os.close(fd)
print(os.copy_file_range(os.open("switched", os.O_RDONLY), create("copied"), 9))
os.close(os.open("switched", os.O_RDONLY | os.O_TRUNC))

os.write(fd := create("closed-to-all", os.O_EXCL, 0), b"abc" * 999), os.fsync(fd), os.pwrite(fd, b"x", 0)
os.unlink("closed-to-all"), print(os.pread(fd, 3, 0))
fd = create("mapped")
for contents in b"first", b"later":
    os.pwrite(fd, contents, 0), print(mmap.mmap(fd, 0, flags=mmap.MAP_PRIVATE)[:])

thread = threading.Thread(target=os.write, args=(fd := create("by-a-thread"), b"%d" % ROUND))
thread.start(), thread.join(), os.close(fd), print(open(f"{OTHER}/by-a-thread").read(), flush=True)

near, far = socket.socketpair()
if not os.fork():
    os.write(socket.recv_fds(far, 1, 1)[1][0], b"%d" % ROUND), os._exit(0)
socket.send_fds(near, [b"x"], [fd := create("passed")]), os.close(fd), os.wait()
END
}

case_logging() {
  py <<'END'
import logging.handlers
handlers = [logging.FileHandler("plain.log"), logging.FileHandler("fresh.log", "w")]
handlers.append(logging.handlers.RotatingFileHandler("rotated.log", maxBytes=300, backupCount=3))
handlers.append(logging.handlers.WatchedFileHandler("watched.log"))
handlers.append(timed := logging.handlers.TimedRotatingFileHandler("timed.log", "D"))
timed.namer = lambda name: f"timed.log.{ROUND}"
logging.basicConfig(handlers=handlers, level=logging.INFO)
for n in range(100):
    logging.info("round %d line %d", ROUND, n)
    if n == 50:
        subprocess.run(["mv", "watched.log", "watched.log.1"], check=True), timed.doRollover()
END
}

case_logging_from_workers_and_when_killed() {
  { py || true; } 2> /dev/null <<'END'
import logging, multiprocessing
logging.basicConfig(filename="log", level=logging.INFO)
logging.info("begun")
with multiprocessing.Pool(4) as pool:
    pool.map(logging.info, range(ROUND * 100, ROUND * 100 + 40))
logging.info("last words"), os.kill(os.getpid(), signal.SIGKILL)
END
}
look_logging_from_workers_and_when_killed() { sort log; }

case_multiprocessing() {
  cat > job.py <<'END'
import concurrent.futures, multiprocessing, os, sys

def part(n):
    with open(f"part-{n}", "w") as file:
        file.write(f"{n} {os.environ['ROUND']}\n")
    with open("filled", "r+b") as file:
        file.seek(n * 10), file.write(b"%9d\n" % n)
    return f"part-{n}"

if __name__ == "__main__":
    for method in ["fork", "spawn", "forkserver"]:
        context = multiprocessing.get_context(method)
        with open(f"by-{method}", "w") as out, open("filled", "wb") as filled, context.Pool(3) as pool:
            filled.truncate(60), out.write("header\n"), out.flush()
            for name in pool.imap(part, range(6)):
                out.write(open(name).read())
        print(open("filled").read())
    with concurrent.futures.ProcessPoolExecutor(2) as pool:
        with open("beside-idle-workers", "w") as out:
            out.write(str(list(pool.map(abs, range(4)))))
        print(open(os.environ["OTHER"] + "/beside-idle-workers").read())
END
  python3 job.py
}

case_threads_fill_one_file() {
  py <<'END'
from concurrent.futures import ThreadPoolExecutor
def fill(n):
    with open("filled", "r+b") as file:
        file.seek(n * 10), file.write(b"%9d\n" % (n * ROUND))
with open("filled", "wb") as file:
    file.truncate(1000)
list(ThreadPoolExecutor(8).map(fill, range(100)))
END
}

case_subprocess() {
  py <<'END'
with open("out", "w") as out:
    out.write("header\n"), out.flush()
    subprocess.run(["echo", str(ROUND)], stdout=out), out.write("footer\n")
with open("late", "w") as out:
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=out)
child.communicate(b"after the parent closed")
with open("timed-out", "w") as out:
    child = subprocess.Popen("echo begun; echo > started; exec sleep 60", shell=True, stdout=out, stderr=out)
    while not os.path.exists("started"):
        pass
    child.kill(), child.wait(), os.remove("started")
with open("read-back", "w+") as out:
    subprocess.run(["seq", "3"], stdout=out), out.seek(0), print(out.read())
END
}

case_zipfile_tarfile_and_gzip() {
  py <<'END'
import gzip, io, tarfile, zipfile
for n in range(3):
    with zipfile.ZipFile("archive.zip", "a") as archive:
        archive.writestr(zipfile.ZipInfo(f"{ROUND}-{n}"), str(n) * 100_000)
    with tarfile.open("archive.tar", "a") as archive:
        member = tarfile.TarInfo(f"{ROUND}-{n}")
        member.size = 3
        archive.addfile(member, io.BytesIO(b"abc"))
    with gzip.GzipFile("lines.gz", "ab", mtime=0) as file:
        file.write(b"line\n")
print(zipfile.ZipFile("archive.zip").namelist(), tarfile.open("archive.tar").getnames())
zipfile.ZipFile("archive.zip").extractall("unzipped"), tarfile.open("archive.tar").extractall("untarred")
END
}

case_shutil() {
  py <<'END'
import shutil
os.makedirs("tree/sub", exist_ok=True)
with open("tree/sub/file", "w") as file:
    file.write(str(ROUND) * 2_000_000)
os.setxattr("tree/sub/file", "user.origin", b"%d" % ROUND), os.utime("tree/sub/file", (ROUND, ROUND))
shutil.copy2("tree/sub/file", "copy"), shutil.copytree("tree", "copied", dirs_exist_ok=True)
shutil.copy2("copy", away := os.environ["TMPDIR"] + "/away"), shutil.move(away, "back")
shutil.rmtree("tree")
print([os.stat(f"{OTHER}/{name}").st_mtime for name in ["copy", "copied/sub/file", "back"]])
END
}

case_shelve_and_mailbox() {
  py <<'END'
import dbm.dumb, mailbox, shelve
with shelve.Shelf(dbm.dumb.open("shelf")) as shelf:
    shelf[str(ROUND)], shelf["last"] = list(range(1000)), ROUND
    print(sorted(shelf))
box = mailbox.Maildir("maildir")
box.remove(box.add("Subject: gone\n\n")), print(len(box))
END
}
