"""Tells SQLite's own races from a mount that shows a reader a hot journal wrongly.

Under its shared lock, a reader looks whether there is a journal, asks with `F_GETLK` whether anyone is writing, and, if not,
opens the journal and reads its first byte. Those steps are not atomic, so on any disk it takes a journal for a dead writer's:

- if a writer rolls back and removes the journal between the look and `F_GETLK`, so that the open gives `ENOENT`;
- if a writer with `synchronous = off`, which writes the first byte at once, takes its lock after `F_GETLK` and before the read.

A connection that only reads then fails. That is excused only if the times of its calls and of a writer's show one of the two.
"""

import _sqlite3

last_calls = {}  # When this process's latest call of each kind began and ended, and its errno.
replacements = []  # Keeps them alive.
notes = os.open("sqlite-notes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def watch_sqlite():
    """Has SQLite's `fcntl` and `open` noted in `last_calls`, in a process with one thread."""
    from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_void_p

    find_vfs = ctypes.CDLL(getattr(_sqlite3, "__file__", None)).sqlite3_vfs_find
    find_vfs.restype = POINTER(c_void_p)
    vfs = find_vfs(None)  # Words 18 and 19 of it are `xSetSystemCall` and `xGetSystemCall`.
    set_system_call = CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)(vfs[18])
    get_system_call = CFUNCTYPE(c_void_p, c_void_p, c_char_p)(vfs[19])

    def watch(name, kind_of, *types):
        signature = CFUNCTYPE(c_int, *types, use_errno=True)
        real = signature(get_system_call(vfs, name))

        def replacement(*arguments):
            began, result = time.monotonic(), real(*arguments)
            last_calls[kind_of(*arguments)] = began, time.monotonic(), ctypes.get_errno() if result < 0 else 0
            return result

        replacements.append(signature(replacement))
        assert set_system_call(vfs, name, replacements[-1]) == 0

    def kind_of_fcntl(_, command, lock):
        if command == fcntl.F_SETLK:
            return "lock" if ctypes.c_short.from_address(lock).value == fcntl.F_RDLCK else "unlock"
        return "test" if command == fcntl.F_GETLK else "other"

    watch(b"fcntl", kind_of_fcntl, c_int, c_int, c_void_p)
    watch(b"open", lambda path, *_: "open" if path.endswith(b"-journal") else "other", c_char_p, c_int, c_int)


def note(**fields):
    os.write(notes, json.dumps(fields).encode() + b"\n")


def note_writer(journal, times, is_committed):
    """`times` has when it was known to be `locked`, and when it began `writing`. Call this once its transaction is over."""
    if "written" in times:
        note(journal=journal, is_committed=is_committed, ended=time.monotonic(), **times)


def note_hot_journal(journal, error):
    """Whether that is the `error` of a watched reader. If so, it is judged at the end."""
    if not last_calls or str(error) != "attempt to write a readonly database":
        return False
    note(journal=journal, calls=last_calls)
    return True


def is_race(journal, calls, writer):
    locking, testing, opening, unlocking = (calls[kind][0] for kind in ("lock", "test", "open", "unlock"))
    assert locking < testing < opening < unlocking, calls
    if calls["open"][2] == errno.ENOENT:
        return journal == "delete" and not writer["is_committed"] and writer["writing"] < testing and locking < writer["ended"]
    # The reader's lock keeps it from committing.
    is_held_up = not writer["is_committed"] or unlocking < writer["ended"]
    return journal == "persist" and calls["open"][2] == 0 and testing < writer["locked"] and writer["writing"] < unlocking and is_held_up


def require_only_sqlites_races():
    noted = [json.loads(line) for line in read("sqlite-notes").splitlines()]
    for reader in (it for it in noted if "calls" in it):
        writers = [it for it in noted if "calls" not in it and it["journal"] == reader["journal"]]
        near = [it for it in writers if abs(it["ended"] - reader["calls"]["test"][0]) < 10]
        assert any(is_race(**reader, writer=it) for it in writers), f"a journal was wrongly hot: {reader}, beside {near}"
        print("SQLite lost its race:", reader)
