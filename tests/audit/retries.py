"""boto3 clients race through two gateways of a small cluster, which are paused in turn, and repeat by themselves what gets no answer in time."""

import itertools
import math
import random
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from attempts import Attempt, fit_one_order
from clients import now
from gateways import Gateways
from rig import Cluster, given

with suppress(ImportError):  # The self-test and the other parts of the audit run without it.
    import boto3
    from botocore.config import Config
    from botocore.exceptions import BotoCoreError, ClientError

BUCKET, KEYS, DIRECTORY = "races", ["a", "d/b"], "d/"
SECONDS, LANES, CLIENTS, CALLS = 40, 3, 4, 6
# Most pauses outlast an attempt. That ends within the two seconds for which a copy is one step however busy its source is.
READ_TIMEOUT, LONGEST_PAUSE = 0.5, 2.5
NUMBERS = itertools.count()


class Caller:
    """One boto3 client. Each attempt goes to either gateway, as behind a load balancer."""

    def __init__(self, gateways: Gateways, seed: str) -> None:
        self.random, key = random.Random(seed), gateways.keys["root"]
        self.addresses = list(gateways.addresses.values())
        self.sent: list[tuple[float, int | None]] = []
        config = Config(read_timeout=READ_TIMEOUT, retries={"mode": "legacy", "total_max_attempts": 5}, proxies={})
        self.s3 = boto3.Session(key["access_key"], key["secret_key"], region_name="us-east-1").client(
            "s3", endpoint_url=f"http://{self.addresses[0]}", config=config
        )
        self.s3.meta.events.register("before-sign.s3", self.route)
        self.s3.meta.events.register_first("needs-retry.s3", self.note_answer)

    def route(self, request: Any, **_: Any) -> None:
        request.url = request.url.replace(self.addresses[0], self.random.choice(self.addresses))
        self.sent.append((now(), None))

    def note_answer(self, response: Any, **_: Any) -> None:
        if response and response[0].status_code != 500:
            self.sent[-1] = self.sent[-1][0], response[0].status_code

    def call(self, op: str, key: str, argument: str, send: Callable[[], Any]) -> list[Attempt]:
        self.sent, value, is_read = [], None, op.startswith(("get", "list"))
        try:
            value = send()
        except (BotoCoreError, ClientError):
            if is_read and self.sent[-1][1] in (None, 200):
                return []
        number, end = next(NUMBERS), math.inf if self.sent[-1][1] in (None, 503) else now()
        return [
            Attempt(number, op, key, argument, t0, end, status, value if is_read else None)
            for t0, status in (self.sent[-1:] if is_read else self.sent)
            if status != 503
        ]

    def get(self, top: str, key: str) -> list[Attempt]:
        return self.call(
            "get", key, "", lambda: self.s3.get_object(Bucket=BUCKET, Key=top + key)["Body"].read().decode()
        )

    def names(self, top: str, **options: str) -> list[str]:
        page = self.s3.list_objects_v2(Bucket=BUCKET, Prefix=top, **options)
        found = [it["Key"] for it in page.get("Contents", [])] + [it["Prefix"] for it in page.get("CommonPrefixes", [])]
        return sorted(name.removeprefix(top) for name in found)

    def begin_upload(self, path: str, name: str) -> tuple[dict[str, str], dict[str, Any]]:
        upload = {"Bucket": BUCKET, "Key": path}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        etag = self.s3.upload_part(**upload, PartNumber=1, Body=name)["ETag"]
        return upload, {"Parts": [{"PartNumber": 1, "ETag": etag}]}

    def step(self, top: str, uploads: dict[str, Any]) -> list[Attempt]:
        s3, (key, other), data = self.s3, self.random.sample(KEYS, 2), f"put {next(NUMBERS)}"
        op = self.random.choice(
            ["put", "delete", "get"] * 3 + ["copy", "complete"] * 2 + ["create", "abort", "list", "list top"]
        )
        if op in ("put", "delete", "get") and self.random.random() < 0.3:
            key, data = DIRECTORY, ""
        at = {"Bucket": BUCKET, "Key": top + key}
        match op:
            case "put":
                return self.call(op, key, data, lambda: s3.put_object(**at, Body=data))
            case "create":
                return self.call(op, key, data, lambda: s3.put_object(**at, Body=data, IfNoneMatch="*"))
            case "copy":
                return self.call(op, key, other, lambda: s3.copy_object(**at, CopySource=f"{BUCKET}/{top}{other}"))
            case "delete":
                return self.call(op, key, "", lambda: s3.delete_object(**at))
            case "list":
                return self.call(op, "", "", lambda: self.names(top))
            case "list top":
                return self.call(op, "", "", lambda: self.names(top, Delimiter="/"))
            case "complete" | "abort" if uploads:
                name, (upload, parts) = self.random.choice(list(uploads.items()))
                key = upload["Key"].removeprefix(top)
                if op == "abort":
                    return self.call(op, key, name, lambda: s3.abort_multipart_upload(**upload))
                return self.call(op, key, name, lambda: s3.complete_multipart_upload(**upload, MultipartUpload=parts))
        return self.get(top, key)


def play(callers: list[Caller], top: str) -> list[Attempt]:
    uploads = {}
    for key in KEYS:
        with suppress(BotoCoreError):
            uploads[f"upload to {key}"] = callers[0].begin_upload(top + key, f"upload to {key}")
    with ThreadPoolExecutor(len(callers)) as pool:
        made = pool.map(lambda caller: [it for _ in range(CALLS) for it in caller.step(top, uploads)], callers)
        return list(itertools.chain(*made))


def lane(callers: list[Caller], until: float) -> dict[str, list[Attempt]]:
    rounds = {}
    while now() < until:
        top = f"{next(NUMBERS)}/"
        rounds[top] = play(callers, top)
    return rounds


def pause_in_turn(gateways: Gateways, dice: random.Random, done: threading.Event) -> None:
    while not done.wait(dice.uniform(0, LONGEST_PAUSE)):
        process = dice.choice(list(gateways.processes.values()))
        process.send_signal(signal.SIGSTOP)
        done.wait(dice.uniform(0, LONGEST_PAUSE))
        process.send_signal(signal.SIGCONT)


def record_rounds(gateways: Gateways, seed: int) -> dict[str, list[Attempt]]:
    """Each round's keys are read once more at the very end, when every gateway has woken."""
    lanes = [[Caller(gateways, f"{seed} {n} {m}") for m in range(CLIENTS)] for n in range(LANES)]
    done, until = threading.Event(), now() + SECONDS
    with ThreadPoolExecutor(LANES + 1) as pool:
        pool.submit(pause_in_turn, gateways, random.Random(seed), done)
        try:
            rounds = {top: made for part in pool.map(lane, lanes, [until] * LANES) for top, made in part.items()}
        finally:
            done.set()
    for top, key in itertools.product(rounds, [*KEYS, DIRECTORY]):
        rounds[top] += lanes[0][0].get(top, key)
    return rounds


def retried_objects(world: Any) -> None:
    t0 = now()
    with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as cluster:
        gateways = Gateways(cluster, world.record)
        try:
            gateways.start(["east"])
            cluster.run("mkdir", f"/{BUCKET}")
            rounds = record_rounds(gateways, world.seed)
        finally:
            gateways.stop()
    for attempts in rounds.values():
        attempts.sort(key=lambda it: it.t0)
        fits = fit_one_order(attempts)
        world.record.duty("G3", "retried-requests-fit-no-order", fits, "" if fits else str(list(map(tuple, attempts))))
    statuses = [it.status for attempts in rounds.values() for it in attempts]
    given(None in statuses, "no write was given up and repeated")
    counts = {"rounds": len(rounds), "attempts": len(statuses), "given_up": statuses.count(None)}
    world.record.add("fault", name="retried-objects", t0=t0, t1=now(), bears_on=["G1", "G3"], **counts)
