"""The judge of `retries.py`: whether the attempts of S3 calls fit one order.

An attempt that was answered takes effect at one instant before its answer. One that its client gave up takes effect once at most, and before
the call ends with the answer to a later one. If the call never gets an answer, it may take effect at any later time.
"""

from collections.abc import Iterator
from functools import cache
from typing import Any, NamedTuple

from rig import promise


class Attempt(NamedTuple):
    """`argument` is a put's bytes, a copy's source, or an upload's name, which is also its bytes. `status` is `None` if there was no answer."""

    call: int
    op: str
    key: str
    argument: str
    t0: float
    t1: float
    status: int | None
    value: Any = None


# By key, an object's bytes and the call or upload that saved it. By the name of an upload that has ended, how it did.
State = dict[str, Any]
Outcome = tuple[int, Any, State]


def outcomes(state: State, attempt: Attempt) -> Iterator[Outcome]:
    """Each status and value that `attempt` may get, with the state after it."""
    call, op, key, argument = attempt[:4]
    data, saver = state.get(key, (None, None))
    keys = sorted(name for name, held in state.items() if isinstance(held, tuple))
    # An unanswered attempt that changes something leaves a receipt, so no other attempt of its call changes anything.
    receipt = {f"call {call}": "applied"} if attempt.status is None else {}
    match op:
        case "get":
            yield 404 if data is None else 200, data, state
        case "list":
            yield 200, keys, state
        case "list top":
            yield 200, sorted({"".join(name.partition("/")[:2]) for name in keys}), state
        case "delete" if data is None or f"call {call}" in state:
            yield 204, None, state
        case "delete":
            yield 204, None, {name: held for name, held in state.items() if name != key} | receipt
        case "put" | "create" | "copy" if f"call {call}" in state:
            yield 200, None, state
        case "copy" if argument not in state:
            yield 404, None, state
        case "put" | "create" | "copy" if saver == call:
            yield 200, None, state
        case "create" if data is not None:
            yield 412, None, state
        case "put" if key.endswith("/") and data is not None:
            yield 200, None, state
        case "put" | "create" | "copy":
            yield 200, None, state | receipt | {key: (state[argument][0] if op == "copy" else argument, call)}
        case "complete" if argument not in state:
            yield 200, None, state | {key: (argument, argument), argument: "completed"}
        case "complete":
            if state[argument] == "completed":
                yield 200, None, state
            if saver != argument:
                yield 404, None, state
        case "abort":
            yield (404, None, state) if argument in state else (204, None, state | {argument: "aborted"})


def fit_one_order(attempts: list[Attempt]) -> bool:
    @cache
    def search(left: frozenset[int], state: frozenset[tuple[str, Any]]) -> bool:
        first_end = min((attempts[number].t1 for number in left), default=0)
        for number in sorted(left):
            if (attempt := attempts[number]).t0 <= first_end:
                is_lost, answer = attempt.status is None, (attempt.status, attempt.value)
                after = [
                    frozenset(it[2].items()) for it in outcomes(dict(state), attempt) if is_lost or it[:2] == answer
                ]
                if any(search(left - {number}, it) for it in [state] * is_lost + after):
                    return True
        return not left

    return search(frozenset(range(len(attempts))), frozenset())


def at(t0: float, op: str, key: str, status: int | None = 200, argument: str = "", **more: Any) -> Attempt:
    return Attempt(int(t0), op, key, argument, t0, t0 + 0.5, status)._replace(**more)


OLD, NEW = at(1, "put", "a", argument="old"), at(5, "put", "a", argument="new")
GETS = {data: [at(9, "get", "a", value=data)] for data in ("old", "new", "u")}
COMPLETION = at(3, "complete", "a", argument="u", t1=8)
# What the records have in common, the end of the guilty one, and that of its innocent twin.
CASES = {
    "an attempt lands after its call": ([OLD._replace(t0=0, status=None), OLD, NEW], GETS["old"], GETS["new"]),
    "a delete lands after its call": (
        [OLD, at(2, "delete", "a", None), at(2.1, "delete", "a", 204), NEW],
        [at(9, "get", "a", 404)],
        GETS["new"],
    ),
    "a retry deletes a second object": (
        [OLD, at(2, "delete", "a", None, t1=8), at(3, "get", "a", 404), NEW, at(7, "delete", "a", 204, call=2)],
        [at(9, "get", "a", 404)],
        GETS["new"],
    ),
    "a retry puts a directory again": (
        [at(2, "put", "d/", None, t1=8), at(3, "get", "d/", value=""), at(4, "delete", "d/", 204)],
        [at(7, "put", "d/", call=2), at(9, "get", "d/", value="")],
        [at(7, "put", "d/", call=2), at(9, "get", "d/", 404)],
    ),
    "two creates win": ([OLD], *([at(2, "create", "a", it, "new")] for it in (200, 412))),
    "two copies swap their objects": (
        [OLD, at(2, "put", "b", argument="new"), at(3, "copy", "a", 200, "b", t1=6), at(4, "copy", "b", 200, "a")],
        [*GETS["new"], at(9, "get", "b", value="old")],
        [*GETS["new"], at(9, "get", "b", value="new")],
    ),
    "an aborted upload is completed": ([COMPLETION], *([at(4, "abort", "a", it, "u")] for it in (204, 404))),
    "a completion saves twice": ([at(2, "complete", "a", argument="u"), COMPLETION, NEW], GETS["u"], GETS["new"]),
    "a directory object is pruned": (
        [at(1, "put", "d/b"), at(2, "delete", "d/b", 204, t1=5), at(3, "put", "d/")],
        *([at(9, "list", "", value=it)] for it in ([], ["d/"])),
    ),
    "a prefix has no key": ([OLD], *([at(9, "list top", "", value=it)] for it in (["a", "d/"], ["a"]))),
}


def self_test() -> None:
    for name, (common, guilty, innocent) in CASES.items():
        promise(not fit_one_order(common + guilty), f"{name}: the checker found nothing")
        promise(fit_one_order(common + innocent), f"{name}: a false alarm")
