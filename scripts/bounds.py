"""The wait bounds, on the slowest 1% of each operation in each region."""

READ_BOUND_MS = {"stat": 10, "stat_missing": 10, "open": 10, "list": 20}
WRITE_BOUND_MS = {"publish": 100} | dict.fromkeys(["move", "rename", "move_directory", "mkdir", "rmdir", "remove"], 50)

# A write from another region may take a round trip to the primary, and this much more.
FORWARDING_MS = 50


def bounds_ms(round_trip_ms):
    """The bound of each operation, in a region that is so far from the primary."""
    extra_ms = round_trip_ms and round_trip_ms + FORWARDING_MS
    return READ_BOUND_MS | {name: ms + extra_ms for name, ms in WRITE_BOUND_MS.items()}
