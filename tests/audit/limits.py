"""What a cluster does when it is full or meets another format, and how much a mount sends."""
import contextlib, hashlib, itertools, json, os, re, shutil, subprocess, sys, time

import pieces
from attacks import dial
from faults import TIMEOUT, fault
from relay import Relay, tls, wire_version
from rig import BINARY, Cluster, given, within
from rounds import REGIONS, Round, need

# A program that would not look at what `close` says. It removes its file, so that nothing waits for room.
CARELESS = """
import errno, os, sys
try:
    fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | int(sys.argv[2]))
    left = bytes(2_000_000)
    while left:
        left = left[os.write(fd, left):]
    try:
        os.close(fd)
        print("saved")
    except OSError:
        print("ok")
except OSError as error:
    print(errno.errorcode[error.errno])
    os.unlink(sys.argv[1])
"""


@fault(1, "M6")
def grow_a_file(n):
    """A mount adds to a long file in every way, through a relay that counts what it sends and gets."""
    region = n.random.choice(REGIONS)
    relay = Relay(n, n.cluster.dir / "cluster.toml", n.nodes)
    mount = n.world.mount(region, "--cluster", relay.file)
    with Round(n.world, "versions") as r:
        (command,), writer, added = r.commands(region), r.process(mount), 0
        need(command.mkdir("")), need(command.create("f", f"p{next(r.record.numbers)}:12000000"))
        need(writer.stat("f"))
        before = relay.moved
        for flags in os.O_WRONLY | os.O_APPEND, os.O_WRONLY, os.O_RDWR:
            fd = writer.open("f", flags)
            writer.sys("lseek", fd, 0, os.SEEK_END)
            for how in "fsync", "fsync", "close":
                with writer.call("append", "f", pieces=[r.piece(60_000)]) as call:
                    writer.put(fd, call["pieces"]), writer.sys(how, fd)
                added += pieces.size(need(call)["pieces"][0])
        n.record.saw("growth-sends-old-bytes", "M6", added=added, moved=relay.moved - before)
        command.read("f")
    mount.process.terminate()


def digests(directory):
    """Of all files but the lock, which holds no data."""
    return {str(path.relative_to(directory)): hashlib.md5(path.read_bytes()).hexdigest() for path in directory.rglob("*") if path.is_file() and path != directory / "lock"}


def last_words(config, log):
    """What a node says until it ends. One that goes on is killed a little after it has spoken of a format, or when the time is up."""
    with open(log, "w") as file, subprocess.Popen([BINARY, "node", config], stdout=file, stderr=file) as node:
        within(TIMEOUT / 2, lambda: node.poll() is not None or re.search("format|version", log.read_text()))
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.wait(3)
        node.kill()
    return log.read_text()


@fault(1.5)
def other_format(n):
    """A node finds that its data or its configuration is of the next version or of one before the first release, and is dialled with another version of the wire."""
    step = n.random.choice([1, -2])
    other = lambda found: f"{found[1]}{int(found[2]) + step}"
    aside = n.cluster.root / "of-this-format"
    for role in "meta", "storage":
        name = n.random.choice(n.named(role=role))
        for version in wire_version(), re.sub(r"(/)(\d+)", other, wire_version()):
            welcomed = False
            with contextlib.suppress(OSError), dial(n.nodes[name]["address"], tls(n.cluster.dir / "cluster.toml", version=version)) as connection:
                welcomed = bool(connection.recv(1))
            if version == wire_version():
                given(welcomed, "a peer of the right version is not seen to be let in")
            else:
                n.record.saw("other-wire-version-let-in", "O11", value=welcomed, due=False, node=name, version=version)

        n.kill(name)
        data, config = n.data(name), n.cluster.dir / "nodes" / f"{name}.toml"
        subprocess.run(["cp", "-a", data, aside], check=True)
        settings, what = config.read_text(), n.random.choice(["data", "data", "configuration"])
        if what == "configuration":
            config.write_text(re.sub(r"(?m)^(format = )(\d+)", other, settings))
        elif role == "meta":
            (data / "identity").write_text(re.sub(r"(format )(\d+)", other, (data / "identity").read_text()))
        else:
            for path in [*data.glob("*/tidewater-*"), *data.glob("*/packs/*.v*")]:
                path.rename(path.with_name(re.sub(r"(^tidewater-|\.v)(\d+)", other, path.name)))
        before = digests(data)
        n.note("start", name, "with", what, "of another format")
        said = last_words(config, n.cluster.root / "of-another-format.txt")
        config.write_text(settings)
        after = digests(data)
        changed = sorted(path for path in before.keys() | after.keys() if before.get(path) != after.get(path))
        n.record.saw("other-format-not-refused", "O11", node=name, of=what, changed=changed, said=said[-1500:])
        shutil.rmtree(data), aside.rename(data)
        n.start(name)
        n.healthy()


def fill_a_cluster(record):
    """A small cluster of its own is filled by commands and a mount. All else goes on, a disk is rebuilt, and removals give the room back."""
    with Cluster("--regions", 1, "--storage-nodes", 8, "--shards", 4, "--disk-size", "16MiB", "--repair-grace", "2s") as c:
        mount, files, sizes = c.mount("east", "--spool", c.root), {}, itertools.cycle([2_000_000, 300_000, 2_000_000, 20_000])

        def save(path, piece, by_mount):
            if by_mount:
                done = subprocess.run(["dd", f"of={mount}{path}", "bs=1M", "status=none"], input=pieces.encode(piece), capture_output=True)
            else:
                done = c.attempt("put", "-", path, data=pieces.encode(piece))
            if done.returncode == 0:
                files[path] = [piece]
            return done

        def goes_on(*words):
            done = c.attempt(*words, "--timeout", f"{TIMEOUT}s")
            record.saw("full-cluster-stops", "O8", value=done.returncode, due=0, words=words, said=done.stderr.decode()[-300:])

        def compare():
            found = {entry["path"]: pieces.decode(c.attempt("cat", entry["path"]).stdout) for entry in c.json("ls", "/")}
            record.saw("full-cluster-has-other-files", "O8", value=sorted(path for path in found.keys() | files.keys() if found.get(path) != files.get(path)), due=[])

        def is_still():
            before = c.json("admin", "disks")
            time.sleep(2)
            return c.json("admin", "disks") == before

        refusals = 0
        for number in range(400):
            done = save(f"/f{number}", f"p{number}:{next(sizes) if not refusals else 2_000_000}", number % 3 == 0)
            if done.returncode:
                record.saw("full-cluster-says-something-else", "O8", code=done.returncode, said=done.stderr.decode()[-300:])
                if (refusals := refusals + 1) == 4:
                    break
        given(refusals == 4, "the cluster does not fill")
        time.sleep(10)
        for flags in os.O_TRUNC, os.O_APPEND:
            # Moves of blocks give room back, so a file may be saved after all. Then the next is judged.
            for number in range(60):
                done = subprocess.run([sys.executable, "-SBc", CARELESS, f"{mount}/careless", str(flags)], capture_output=True, text=True)
                is_saved = done.stdout == "saved\n" and c.attempt("cat", "/careless").stdout == bytes(2_000_000)
                (mount / "careless").unlink(missing_ok=True)
                if not is_saved:
                    break
                within(60, is_still)
            record.saw("write-succeeds-in-a-full-cluster", "M11", end=done.stdout.strip(), flags=flags)
        compare()
        verdicts = [c.json("status")["verdict"], c.attempt("admin", "wait-healthy", "--timeout", "3s").returncode, c.json("status")["verdict"]]
        record.saw("healthy-while-failing", "T4", value=verdicts)
        goes_on("mv", "/f1", "/moved"), goes_on("rm", "/f2")
        files["/moved"], _ = files.pop("/f1"), files.pop("/f2")
        victim, *others = c.nodes(role="storage")
        c.kill(victim["name"]), shutil.rmtree(victim["data_dir"]), c.start(victim["name"])
        rebuilt = c.attempt("admin", "wait-healthy", "--despite", "a-full-cluster", "--timeout", f"{TIMEOUT}s")
        record.saw("repair-sticks-in-a-full-cluster", "O8", value=rebuilt.returncode, due=0, said=rebuilt.stderr.decode()[-300:])
        stopped = [node["name"] for node in others[:2]]
        c.kill(*stopped)
        compare()
        c.start(*stopped)
        goes_on("rm", *files), goes_on("admin", "set", "--retention", "1s")
        has_room = within(TIMEOUT, lambda: save("/again", "again:2000000", False).returncode == 0 or time.sleep(1))
        record.saw("full-cluster-stays-full", "O8", value=has_room, due=True)


def fill_metadata_disks(record):
    """Something else slowly fills the metadata disks of a small cluster. New files are refused before any node stops, and all else goes on."""
    with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c, contextlib.ExitStack() as stack:
        voters, files = c.nodes(role="meta"), {}
        for node in voters:
            c.kill(node["name"])
            data, aside = node["data_dir"], shutil.move(node["data_dir"], c.root / node["name"])
            os.mkdir(data), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", data], check=True)
            stack.callback(subprocess.run, ["umount", "-l", data])
            subprocess.run(["cp", "-aT", aside, data], check=True)
            c.start(node["name"])
            c.run("admin", "wait-healthy", "--timeout", f"{TIMEOUT}s")
        for number in range(100):
            done = c.attempt("put", "-", f"/f{number}", data=pieces.encode(f"p{number}:500"))
            if done.returncode:
                break
            files[f"/f{number}"] = [f"p{number}:500"]
            for node in voters if number > 3 else ():
                with contextlib.suppress(OSError), open(f"{node['data_dir']}/ballast", "ab") as ballast:
                    ballast.write(bytes(8 << 20))
            time.sleep(0.5)
        record.saw("full-cluster-says-something-else", "O14", code=done.returncode, said=done.stderr.decode()[-300:])
        for words in ["mv", "/f0", "/moved"], ["rm", "/f1"]:
            done = c.attempt(*words)
            record.saw("full-cluster-stops", "O14", value=done.returncode, due=0, words=words, said=done.stderr.decode()[-300:])
        files["/moved"], _ = files.pop("/f0"), files.pop("/f1")
        found = {entry["path"]: pieces.decode(c.attempt("cat", entry["path"]).stdout) for entry in json.loads(c.attempt("ls", "--json", "/").stdout or "[]")}
        record.saw("full-cluster-has-other-files", "O14", value=sorted(path for path in found.keys() | files.keys() if found.get(path) != files.get(path)), due=[])
        record.saw("full-disk-ends-a-node", "O14", value=[node["name"] for node in c.nodes() if not node["pid"]], due=[])
        for node in voters:
            os.unlink(f"{node['data_dir']}/ballast")
        record.saw("full-cluster-stays-full", "O14", value=within(TIMEOUT, lambda: c.attempt("mkdir", "/again").returncode == 0), due=True)
