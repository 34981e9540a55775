"""Keeps nodes short of CPU time, as a busy machine does, without making this one busy."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterator


@contextlib.contextmanager
def starved(nodes: list[dict], stopped_s: float, running_s: float) -> Iterator[None]:
    """Stops and continues these nodes in turn."""
    has_ended = threading.Event()

    def ration() -> None:
        while not has_ended.is_set():
            for number, seconds in (signal.SIGSTOP, stopped_s), (signal.SIGCONT, running_s):
                for node in nodes:
                    os.kill(node["pid"], number)
                time.sleep(seconds)

    rationing = threading.Thread(target=ration)
    rationing.start()
    try:
        yield
    finally:
        has_ended.set()
        rationing.join()
