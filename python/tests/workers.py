"""Runs parts of a test in forked processes."""

import multiprocessing
from contextlib import contextmanager

FORK = multiprocessing.get_context("fork")

# Only a worker that hangs takes this long.
TIMEOUT_SECONDS = 120


@contextmanager
def forked(work, arguments):
    """Calls `work` with each argument in a child, during the block. Fails if any of them does."""
    children = [FORK.Process(target=work, args=(argument,)) for argument in arguments]
    for child in children:
        child.start()
    try:
        yield
        for child in children:
            child.join(TIMEOUT_SECONDS)
        assert [child.exitcode for child in children] == [0] * len(children)
    finally:
        for child in children:
            child.kill()
