"""The package changes no other package."""

import subprocess
import sys

PROGRAM = """
import importlib, inspect, sys
names = "compression core mapping spec transaction implementations.cached".split()
modules = [importlib.import_module(f"fsspec.{name}") for name in names]
classes = [it for module in modules for it in vars(module).values() if inspect.isclass(it)]

def state():
    tables = [vars(it) for it in modules + classes] + [modules[0].compr]
    return [{key: id(value) for key, value in table.items() if callable(value)} for table in tables]

before = state()
import fsspec, tidewater
with fsspec.open(f"tidewater://{sys.argv[1]}", "w", compression="gzip") as file:
    file.write("new")
fsspec.filesystem("tidewater").get_mapper(sys.argv[1] + ".map", create=True)["key"] = b"value"
assert state() == before
"""


def test_importing_and_using_it_leaves_fsspec_as_it_was(path: str) -> None:
    subprocess.run([sys.executable, "-P", "-c", PROGRAM, path], check=True)
