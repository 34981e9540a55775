#!/usr/bin/env python3
"""Owed (D3): after kill -9 of a mount, its callers get an error.

Instead: they hang if the child that would end the connection is killed too, as when a whole control group is.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("killed-mount-leaves-its-callers-hanging.py")
trigger = [] if os.environ.get("CONTROL") == "1" else ["with-its-child"]
os.execv(sys.executable, [sys.executable, "-B", script, *trigger])
