#!/usr/bin/env python3
"""Owed (P3, D2): a child's `sendfile` of its parent's log gives only bytes that the log has had.

Instead, once the opener has closed its own copy of the reader's descriptor, emptying the log gave zeros up to the old length.
"""

import os
import time

from emptied_log import demand_no_zeros, zeros_in_copy


def copy(fds, until_closed) -> int:
    for fd in fds:
        os.pread(fd, 1, 0)
    until_closed()
    end, zeros = time.monotonic() + 2, 0
    while time.monotonic() < end:
        zeros += sum(map(zeros_in_copy, fds))
        time.sleep(0.01)
    return zeros


demand_no_zeros(copy)
