"""Owed (Y4, P6, P8): `exists` and the like raise when they cannot know, through mappers and caches too.

Instead, while the metadata nodes are down, fsspec's three caches say that a saved file is not there.
"""

import os

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    options = {"cluster": str(c.dir / "cluster.toml"), "timeout": 30 if CONTROL else 2}
    c.run("mkdir", "/job"), c.run("put", "-", "/job/checkpoint", data=b"saved")
    mapper = fsspec.get_mapper("tidewater://job", **options)
    calls = {
        "get_mapper: in": lambda: "checkpoint" in mapper,
        "get_mapper: get": lambda: mapper.get("checkpoint"),
        "get_mapper: list": lambda: list(mapper),
    }
    for kind in "simplecache", "filecache", "blockcache":
        cached = fsspec.filesystem(
            kind, target_protocol="tidewater", target_options=options, cache_storage=str(c.root / kind)
        )
        calls[f"{kind}: exists"] = lambda fs=cached: fs.exists("/job/checkpoint")
        calls[f"{kind}: isfile"] = lambda fs=cached: fs.isfile("/job/checkpoint")
        calls[f"{kind}: isdir"] = lambda fs=cached: fs.isdir("/job")
        calls[f"{kind}: find"] = lambda fs=cached: fs.find("/job")
        calls[f"{kind}: glob"] = lambda fs=cached: fs.glob("/job/*")
    if not CONTROL:
        c.kill(*[node["name"] for node in c.nodes(role="meta")])
    wrong = []
    for name, call in calls.items():
        try:
            wrong += [] if (answer := call()) else [f"{name} gave {answer}"]
        except (FileNotFoundError, KeyError) as error:
            wrong.append(f"{name} raised {type(error).__name__}")
        except OSError:
            pass
    promise(not wrong, "; ".join(wrong))
    print("held")
