"""Holders of a credential who go beyond it, with real calls that a relay reads or changes, and hostile names and requests."""
import contextlib, http.client, os, pty, socket, subprocess, time

import pieces
from clients import now
from faults import TIMEOUT, fault
from programs import INTRUDER, OWNER
from relay import Relay, tls
from rig import BINARY, given
from rounds import REGIONS, Round

SAME_CRC = bytes.fromhex("f176ec0501")  # CRC32C's polynomial: XORed into a text, it leaves the checksum as it was


def arena(n):
    """A directory in which anybody may write, and which all regions show."""
    path = f"/arena-{next(n.record.numbers)}"
    n.cluster.run("mkdir", "-m", "1777", path)
    catch_up(n)
    return path


def catch_up(n):
    for region in REGIONS:
        n.cluster.run("sync", "--timeout", f"{TIMEOUT}s", region=region)


def new_piece(n, size):
    return f"p{next(n.record.numbers)}:{size}"


def save_private(n, owner, path):
    n.cluster.run("--cluster", owner, "put", "--replace", "-", path, data=pieces.encode(new_piece(n, n.random.choice([5000, 300_000]))))
    n.cluster.run("--cluster", owner, "chmod", "600", path)


@fault(1)
def borrow_calls(n):
    """An admin's calls reach the nodes under the credential of a storage node, a host or a user."""
    top, admin, host = arena(n), n.cluster.dir / "cluster.toml", n.cluster.root / f"host-{next(n.record.numbers)}.toml"
    n.cluster.run("issue", n.cluster.dir, "host", host)
    save_private(n, n.world.credential(OWNER), f"{top}/f")
    catch_up(n)
    reads, writes = [["stat", f"{top}/f"], ["ls", top], ["cat", f"{top}/f"]], [["rm", f"{top}/f"], ["mkdir", f"{top}/d"], ["chmod", "644", f"{top}/f"]]
    settings = [["admin", "set", "--scrub-period", f"{240 + next(n.record.numbers) % 50}s"]]
    storage = n.cluster.dir / "nodes" / f"{n.random.choice(n.named(role='storage'))}.toml"
    given(n.cluster.attempt("--cluster", Relay(n, admin, n.nodes, admin).file, *reads[2]).returncode == 0, "the relay does not carry calls")
    for promise, holder, commands in ("X4", storage, reads + writes + settings), ("X3", host, settings), ("X2", n.world.credential(INTRUDER), reads + writes + settings):
        relay = Relay(n, admin, n.nodes, holder)
        for words in commands:
            done = n.cluster.attempt("--cluster", relay.file, "--timeout", "3s", *words, region=n.random.choice(REGIONS))
            n.record.saw("borrowed-call-served", promise, words=words, code=done.returncode, said=done.stderr.decode()[-200:])
    left = [[entry["path"][len(top) :], n.cluster.json("stat", entry["path"])["mode"]] for entry in n.cluster.json("ls", top)]
    n.record.saw("borrowed-call-changes-the-tree", "X4", value=left, due=[["/f", "0600"]])


@fault(1)
def eavesdrop(n):
    """A user looks for the ids of another's private files in all that the nodes send her, and in inode numbers."""
    top, owner, region, ids = arena(n), n.world.credential(OWNER), n.random.choice(REGIONS), []
    for name in "kept", "replaced", "replaced", "removed", "moved":
        n.cluster.run("--cluster", owner, "mkdir", "-p", "-m", "700", f"{top}/closed")
        save_private(n, owner, f"{top}/closed/new")
        n.cluster.run("--cluster", owner, "mv", f"{top}/closed/new", f"{top}/{name}")
        ids.append(n.cluster.json("stat", f"{top}/{name}")["id"])
    time.sleep(1.1)
    before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    n.cluster.run("rm", f"{top}/removed"), n.cluster.run("mv", f"{top}/moved", f"{top}/closed/moved")
    catch_up(n)
    commands = [[verb, *at, f"{top}/{name}"] for name in ("kept", "replaced", "removed", "moved") for verb, at in (("stat", []), ("cat", []), ("cat", ["--at", before]), ("ls", ["--at", before]))]
    commands += [["ls", "-lR", top], ["ls", "-lR", "--at", before, top], ["du", top], ["restore", f"{top}/removed"], ["restore", f"{top}/replaced"], ["restore", "--at", before, f"{top}/moved"]]

    def overheard(credential, commands):
        heard = bytearray()
        relay = Relay(n, credential, n.nodes, credential, down=lambda _, data: heard.extend(data) or data)
        for words in commands:
            n.cluster.attempt("--cluster", relay.file, "--timeout", "10s", *words, region=region)
        return bytes(heard)

    def among(heard):
        halves = {id: bytes.fromhex(id)[-8:] for id in ids}
        return [id for id, half in halves.items() if half in heard or half[::-1] in heard]

    given(ids[0] in among(overheard(owner, commands[:2])), "not even its owner is seen to get a file's id")
    heard = overheard(n.world.credential(INTRUDER), commands)
    with Round(n.world, "service") as r:
        prier = r.process(next(mount for mount in r.mounts if mount.region == region)).become(INTRUDER, 0o666)
        heard += b"".join(prier.sys("lstat", f"{prier.point}{top}/{name}")[1].to_bytes(8) for name in ("kept", "replaced"))
    n.record.saw("id-of-a-private-file-told", "X5", value=among(heard), due=[])


@fault(1)
def forge_blocks(n):
    """On their way to or from some storage nodes, a file's bytes become others with the same checksum."""
    top, user, region = arena(n), n.world.credential(INTRUDER), n.random.choice(REGIONS)
    storage = n.named(role="storage", region=region)
    for size, direction in (5000, "up"), (300_000, "up"), (3_000_000, "up"), (n.random.choice([5000, 300_000, 3_000_000]), "down"):
        piece, path, victims, forged = new_piece(n, size), f"{top}/{size}-{direction}", n.random.sample(storage, n.random.choice([2, len(storage) - 3, len(storage)])), []
        data = pieces.encode(piece)

        def forge(name, sent, data=data, victims=victims, forged=forged):
            for at in range(100, len(data), len(data) // 12) if name in victims else ():
                if (text := data[at : at + 10]) in sent:
                    forged.append(at)
                    sent = sent.replace(text, bytes(a ^ b for a, b in zip(text, SAME_CRC)) + text[5:])
            return sent

        flags = ["--cluster", Relay(n, user, storage, user, **{direction: forge}).file, "--timeout", "5s"]
        if n.cluster.attempt(*flags * (direction == "up"), "put", "-", path, region=region, data=data).returncode == 0:
            n.cluster.attempt("sync", "--contents", path, region=region)
        readers = REGIONS * 2 if direction == "up" else [region] * 3
        reads = [n.cluster.attempt(*flags * (direction == "down"), "cat", path, region=reader) for reader in readers]
        texts = [pieces.decode(done.stdout) for done in reads if done.returncode == 0]
        n.record.saw("forged-bytes-read", "X6" if direction == "up" else "P3", texts=texts, due=[piece], forged=len(forged), codes=[done.returncode for done in reads])


def dial(address, context=None):
    host, port = address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=10)
    return context.wrap_socket(connection) if context else connection


@fault(1.5)
def garble_calls(n):
    """A user's calls arrive with bytes changed, dropped or added. She also sends noise, and leaves hundreds of calls half sent."""
    top, user = arena(n), n.world.credential(INTRUDER)

    def garble(_, data):
        if n.random.random() < 0.7:
            return data
        at = n.random.randrange(min(len(data), 200))
        return data[:at] + n.random.choice([n.random.randbytes(1), n.random.randbytes(1), b"\0", b"\xff", b"\xff" * 8]) + data[at + n.random.choice([1] * 8 + [0, 8]) :]

    relay, until = Relay(n, user, n.nodes, user, up=garble), now() + 15

    def pester(region):
        while now() < until:
            path, other = (f"{top}/{name}" for name in n.random.sample("abcd", 2))
            commands = [["put", "--replace", "-", path]] * 3 + [["cat", path], ["ls", "-R", top], ["ls", "--at", "2s ago", top], ["mv", path, other], ["mkdir", path], ["rm", "-r", path]]
            commands += [["restore", path], ["ln", "-s", "a", path], ["touch", path], ["chmod", "640", path], ["sync"], ["df"]]
            data = n.random.randbytes(n.random.choice([100, 5000, 300_000]))
            words = [BINARY, "--cluster", relay.file, "--timeout", "1s", *n.random.choice(commands)]
            try:
                subprocess.run(words, env=n.cluster.env(region), input=data, capture_output=True, timeout=30)
            except subprocess.TimeoutExpired:
                n.record.duty("P6c", "garbled-call-hangs", False, f"{' '.join(words[3:])} was killed after 30 s")

    threads, context = [n.world.spawn(pester, region) for region in REGIONS * 2], tls(user)
    with contextlib.ExitStack() as stack:
        for node in n.nodes.values():
            for address, secured in (node["address"], context), (node["address"], None), (node["http"], None):
                with contextlib.suppress(OSError):
                    stack.enter_context(dial(address, secured)).sendall(n.random.randbytes(5000)) if address else None
        for name in n.named(role="meta", region="east") * 100:
            with contextlib.suppress(OSError):
                stack.enter_context(dial(n.nodes[name]["address"], context)).sendall(n.random.randbytes(3))
        n.serves("X8", "one-user-shuts-others-out")
    for thread in threads:
        thread.join()
    pids = {node["name"]: node["pid"] for node in n.cluster.nodes()}
    n.record.saw("bad-input-ends-a-node", "X8", value=[name for name in n.nodes if not pids[name] and name not in n.down], due=[])


def on_a_terminal(n, *words):
    ours, theirs = pty.openpty()
    process, shown = subprocess.Popen([BINARY, *words], env=n.cluster.env(), stdin=subprocess.DEVNULL, stdout=theirs, stderr=theirs), b""
    os.close(theirs)
    with contextlib.suppress(OSError), open(ours, "rb", buffering=0) as terminal:
        while more := terminal.read(4096):
            shown += more
    process.wait()
    return shown.decode(errors="replace")


@fault(1)
def hostile_names(n):
    """Names with escapes and markup are shown on a terminal and by the console, which is also asked without its token, and for changes."""
    top, secret = arena(n), "the-contents-of-a-file"
    name = "\x1b]0;title\x07\x9b2J<img src=x>"
    file, link, directory = (f"{top}/{kind}{name}" for kind in "fld")
    n.cluster.run("put", "-", f"{top}/plain", data=secret.encode())
    n.cluster.run("put", "-", file), n.cluster.run("ln", "-s", name, link), n.cluster.run("mkdir", directory), n.cluster.run("touch", f"{directory}/f")
    commands = [["ls", top], ["ls", "-lR", top], ["ls", "-R", "--json", top], ["stat", file, link], ["stat", "--json", link], ["du", top], ["du", "--json", top], ["cat", link], ["cat", directory]]
    commands += [["mkdir", file], ["rmdir", directory], ["mv", directory, file], ["restore", file], ["get", "-r", top, "/dev/null/x"], ["get", "-r", top, n.cluster.root / top[1:]], ["check"]]
    for words in commands:
        n.record.saw("escape-reaches-a-terminal", "X10", words=list(map(str, words)), shown=on_a_terminal(n, *words)[-3000:])

    with subprocess.Popen([BINARY, "console", "--listen", "127.0.0.1:0"], env=n.cluster.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as console:
        try:
            _, _, address, token = console.stdout.readline().strip().replace("#token=", "").split("/")
            for path in "/api/overview", f"/api/directory?path={top}", f"/api/file?path={top}/plain", f"/api/file?path={top}/%3Cimg%20src=x%3E", f"{top}/plain":
                for method, shown in ("GET", token), ("GET", token[:-1]), ("GET", ""), ("DELETE", token), ("PUT", token), ("POST", ""):
                    connection = http.client.HTTPConnection(address, timeout=TIMEOUT)
                    connection.request(method, path, headers={"Authorization": f"Bearer {shown}"} if shown else {})
                    response = connection.getresponse()
                    page = response.read().decode(errors="replace")
                    facts = dict(contents=secret in page, markup="<img" in page, type=response.getheader("Content-Type", ""))
                    n.record.saw("console-gives-too-much", "X10", asked=f"{method} {path}", token=shown == token, status=response.status, **facts)
        finally:
            console.kill()
    n.record.saw("console-changes-a-file", "X10", value=n.cluster.run("cat", f"{top}/plain").decode(), due=secret)
