"""Owed (P7b, R1): once a save has returned 0, every client in the writer's region sees it, whatever the clocks do.

Instead: outside the primary, a node on which every clock stood still while it was paused goes on reading under its
old lease. The control pauses the node with its clocks running.
"""

import os
import runpy
from pathlib import Path

os.environ["ALL_CLOCKS"] = "1"
runpy.run_path(str(Path(__file__).with_name("1824-node-whose-clock-stood-still-serves-an-old-read.py")))
