#!/usr/bin/env python3
"""Owed (P3, D2): a child's `sendfile` of its parent's log gives only bytes that the log has had, or `ESTALE`.

Instead, if the log is emptied after the opener has closed its own copy of the reader's descriptor, and before the first read, that
read could give zeros up to the old length. This is a race.
"""

import time

from emptied_log import demand_no_zeros, zeros_in_copy


def copy(fds, until_closed) -> int:
    until_closed()
    time.sleep(0.03)
    return sum(map(zeros_in_copy, fds))


demand_no_zeros(copy)
