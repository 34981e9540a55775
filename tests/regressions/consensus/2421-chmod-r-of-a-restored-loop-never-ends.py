"""P6c: no command hangs. Instead `chmod -R` goes round and round two directories that a restore has left inside each other."""

import os
import runpy
from pathlib import Path

os.environ["HOW"] = "chmod"
runpy.run_path(str(Path(__file__).with_name("2421-snapshot-of-a-restored-loop-never-ends.py")))
