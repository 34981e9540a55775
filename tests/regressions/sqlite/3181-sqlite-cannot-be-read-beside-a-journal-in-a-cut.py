"""Owed (P5a, P8): a region that is cut off goes on answering reads of the contents that had reached it.

Instead, if a writer of an SQLite database had been killed and left its journal, every query there says "database is locked" until the cut ends.
"""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = f"""
import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript('''create table t as with recursive c(i) as (select 1 union all select i + 1 from c limit 100) select 0 as n, zeroblob(3000) from c;
                    pragma cache_size = 10; begin; update t set n = 1; {"rollback" if CONTROL else ""}''')
os.kill(os.getpid(), 9)
"""


def total(path):
    try:
        with closing(sqlite3.connect(path, timeout=1)) as db:
            return db.execute("select sum(n) from t").fetchone()[0]
    except sqlite3.Error as error:
        return str(error)


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    east, west = c.mount("east"), c.mount("west")
    given(subprocess.run([sys.executable, "-c", WRITER, east / "db"]).returncode == -9, "the writer failed")
    c.run("sync", "--contents", region="west"), c.dev("cut", "west")
    promise(
        within(40, lambda: total(west / "db") == 0),
        f"40 s into the cut a query gives {total(west / 'db')!r}, though the region has all of {os.listdir(west)}",
    )
    print("held")
