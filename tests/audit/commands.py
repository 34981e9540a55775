"""`chmod -R`, `chown -R` and `admin finalize`, and Python's appends and `at=`."""

import json
import stat

from clients import Client, Failed, Python
from faults import Nemesis, fault
from rounds import Round, moment, need, story

NOBODY = 65534


@story
def recursive(r: Round) -> None:
    """Commands of any region change the modes and owners of a tree, which has links that lead out of it."""
    links = [("t/a/up", "../../out"), ("t/file", "../out/f")]
    witness = r.set_up(["t", "t/a", "t/a/b", "out"], ["t/f", "t/a/f", "t/a/b/f", "out/f"], links)
    due = witness.sys("survey", witness.local(""))
    for words in ("chmod", "-R", "g+wX,o="), ("chown", "-R", "nobody:7"):
        (command,) = r.commands(None)
        need(command.change(words[0], "t", *words, command.full("t")))
    for path, entry in due.items():
        if path.startswith("t") and "mode" in entry:
            added = 0o030 if stat.S_ISDIR(entry["mode"]) else 0o020
            entry.update(mode=entry["mode"] & ~0o007 | added, owner=[NOBODY, 7])
    r.record.saw("recursive-change-is-wrong", "C4", value=witness.sys("survey", witness.local("")), due=due)


@story
def appended(r: Round) -> None:
    """Python processes of all regions and a mount append to one file. They then read it as it was at earlier moments."""
    r.set_up(files=["f"])
    pythons, moments = r.pythons("east", None, None), []
    appenders = pythons + r.processes(1)

    def step(client: Client) -> dict | None:
        if isinstance(client, Python) and r.random.random() < 0.15:
            piece = r.piece(20_000)
            client.ask("append", "f", "abandon", piece, "raises", "ab", pieces=[piece], end="killed")
            return None
        return client.append("f", r.piece(150_000 if isinstance(client, Python) else 2000))

    for _ in range(2):
        moments.append(moment())
        r.together(appenders, step, 1)
        r.witness().read("f")
    for at, date in moments:
        client = r.random.choice(pythons)
        with client.call("read", "f", at=at) as call:
            try:
                call["value"] = client.sys("python", "read_at", client.full("f"), date)
            except Failed as failure:
                raise Failed(failure.errno.replace("ESTALE", "EXPIRED"), failure.said) from None


@fault(1)
def finalize(n: Nemesis) -> None:
    """All nodes run one release, so `admin finalize` has nothing to do, whether or not one is paused."""

    def upgrade() -> list:
        found = json.loads(n.cluster.run("status", "--json"))["upgrade"]
        return [found["state"], found["level"]]

    _, level = upgrade()
    with n.paused(n.a_set(n.region())[0]):
        n.cluster.attempt("admin", "finalize", "--timeout", "5s", region=n.region())
    code = n.cluster.attempt("admin", "finalize", region=n.region()).returncode
    n.record.saw("idle-finalize-does-something", "O19", value=[code, *upgrade()], due=[0, "none", level])
