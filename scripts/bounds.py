"""The wait bounds, on the slowest 1% of each operation in each region."""

READ_BOUND_MS = {"stat": 10, "stat_missing": 10, "open": 10, "list": 20}
WRITE_BOUND_MS = {"publish": 100} | dict.fromkeys(["move", "rename", "move_directory", "mkdir", "rmdir", "remove"], 50)

# A write from another region may take a round trip to the primary, and this much more.
FORWARDING_MS = 50

# Calls fall due at random, so a short run can be this far below its rate by chance.
RATE_TOLERANCE = 0.01


def bounds_ms(round_trip_ms):
    """The bound of each operation, in a region that is so far from the primary."""
    extra_ms = round_trip_ms and round_trip_ms + FORWARDING_MS
    return READ_BOUND_MS | {name: ms + extra_ms for name, ms in WRITE_BOUND_MS.items()}


def show_waits(report, round_trips_ms):
    """Prints each operation's median and slowest 1% in each region, and yields those that are too slow."""
    print(f"{'ms':16}{'per s':>10}", *(f"{region:>22} " for region in report["regions"]))
    for name, whole in report["ops"].items():
        cells = []
        for region, ops in report["regions"].items():
            op, bound = ops.get(name), bounds_ms(round_trips_ms[region]).get(name)
            is_slow = op and bound and op["p99_ms"] > bound
            waits = f"{op['p50_ms']:.1f}/{op['p99_ms']:.1f}" if op else "-"
            cells.append(f"{waits:>15} of {bound or '-':>3}{'!' if is_slow else ' '}")
            if is_slow:
                yield f"{name} in {region} is too slow"
        print(f"{name:16}{whole['per_s']:>10.0f}", *cells)
