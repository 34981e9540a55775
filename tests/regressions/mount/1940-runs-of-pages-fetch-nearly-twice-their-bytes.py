#!/usr/bin/env python3
"""Owed (R5): reading ahead fetches at most twice what a program reads.

With the kernel's read-ahead, short runs in a mapping fetch 1.95 times that. So a single hedged read breaks the bound.
"""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["runs of pages"]
runpy.run_path(str(Path(__file__).with_name("3182-reads-fetch-more-than-twice-what-they-need.py")))
