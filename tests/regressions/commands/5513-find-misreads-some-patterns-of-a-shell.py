"""`find --help`: the last name matches the pattern "with *, ? and [a-z] as in a shell". Z2: it prints exactly the paths that
pass, or fails.

A class such as `[[:digit:]]` matches nothing, a backslash does not quote, so that other names match, and a `^` that follows a
`[` inside brackets becomes `!`. `find` exits with 0 each time.

It holds if each pattern is read as a shell does, or is refused. CONTROL=1 spells the same patterns in other ways.
"""

import os

from rig import Cluster, promise

# A pattern, another spelling, and what both match.
CASES = [
    ("step-[[:digit:]]*", "step-[0-9]*", ["step-7"]),
    (r"part\[1\]", "part[[]1]", ["part[1]"]),
    (r"a\*", "a[*]", ["a*"]),
    ("x[[^]", "x[[-^]", ["x^"]),
]

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    c.run("touch", *(f"/{name}" for name in ["step-7", "part[1]", "a*", "a\\b", "x^", "x!"]))
    wrong = {}
    for pattern, other, names in CASES:
        done = c.attempt("find", "/", "--name", other if os.environ.get("CONTROL") else pattern)
        found = sorted(line[1:] for line in done.stdout.decode().splitlines())
        if done.returncode == 0 and found != names:
            wrong[pattern] = f"{found} for {names}"
    promise(not wrong, wrong)
