"""`watch`: a directory goes through known listings, while watchers stay in one region or take their cursors to others."""

import json
import queue
import subprocess
import time

from clients import Command, now
from faults import TIMEOUT
from model import DEFINITE, NO_EFFECT
from replays import Listing, points
from rig import BINARY
from rounds import REGIONS, Round, story

WRITES = 14
NAMES = "abcde"


class Directory:
    """One write at a time, so its listings are known. The last is in doubt while a write is under way, or if its outcome is unknown."""

    def __init__(self, r: Round) -> None:
        self.r, self.listings, self.begun, self.confirmed, self.is_done = r, [{}], 0, 0, False
        self.names_had: dict[int, set[str]] = {}

    def write(self, client: Command) -> tuple[dict, Listing]:
        r, listing = self.r, dict(self.listings[-1])
        name, other = r.random.sample(NAMES, 2)
        # A file that goes away and comes back may count as changed or not, so none does.
        if name in listing and other not in self.names_had[listing[name]] and r.random.random() < 0.5:
            listing[other] = listing.pop(name)
            self.names_had[listing[other]].add(other)
            return client.rename(name, other), listing
        if name in listing and r.random.random() < 0.4:
            del listing[name]
            return client.remove(name), listing
        listing[name] = next(r.record.numbers)
        self.names_had[listing[name]] = {name}
        return client.replace(name, r.piece(9000)), listing

    def change(self) -> None:
        for _ in range(WRITES):
            self.begun = len(self.listings)
            call, listing = self.write(*self.r.commands(None))
            if call["end"] not in NO_EFFECT | DEFINITE:
                self.listings.append(listing)
                if call["end"] != "ok":
                    break
                self.confirmed += 1
            time.sleep(self.r.random.choice([0, 0, 0.5, 1.5]))
        self.is_done = True


class Watcher:
    """One that `travels` is killed after each batch, and goes on from its cursor in any region."""

    def __init__(self, r: Round, directory: Directory, region: str, travels: bool) -> None:
        self.r, self.directory, self.region, self.travels = r, directory, region, travels
        self.batches: list[dict] = []
        self.cursor, self.gives_up_at = None, None

    def has_caught_up(self) -> bool:
        listings, reached = self.directory.listings, points(self.directory.listings, self.batches)
        return any(listings[at] in listings[self.directory.confirmed :] for at in reached)

    def is_over(self) -> bool:
        if self.r.world.ending.is_set() and self.directory.is_done:
            self.gives_up_at = self.gives_up_at or now() + TIMEOUT / 2
            if now() > self.gives_up_at:
                return True
        return self.directory.is_done and (self.has_caught_up() or not points(self.directory.listings, self.batches))

    def follow(self) -> tuple[int | None, str]:
        """Runs the command once. Its exit code, unless it had to be killed, and its last words."""
        words = [BINARY, "watch", "--json", self.r.commands(self.region)[0].full("")]
        words += ["--from", self.cursor] if self.cursor else []
        env, pipe = dict(self.r.cluster.env(self.region), TOKIO_WORKER_THREADS="2"), subprocess.PIPE
        lines: queue.Queue[bytes] = queue.Queue()
        with subprocess.Popen(words, env=env, stdout=pipe, stderr=pipe) as process:
            reading = self.r.world.spawn(lambda: [*map(lines.put, process.stdout), lines.put(b"")])
            while not self.is_over():
                try:
                    line = lines.get(timeout=0.5)
                except queue.Empty:
                    continue
                if not line:
                    return process.wait(), process.stderr.read().decode(errors="replace").strip()[-200:]
                batch = json.loads(line)
                changes = [[change["name"], change["change"]] for change in batch["changes"]]
                self.cursor = batch["cursor"]
                self.batches.append(
                    dict(changes=changes, begun=self.directory.begun, region=self.region, cursor=self.cursor, t1=now())
                )
                if self.travels:
                    break
            process.kill()
            reading.join()
        return None, ""

    def run(self) -> None:
        r, facts = self.r, dict(round=self.r.name)
        while not self.is_over():
            code, said = self.follow()
            if code == 1 and "retention period" in said and r.world.retention < 600:
                break
            # A region that lags has not heard of the directory.
            may_lag = all(batch["region"] != self.region for batch in self.batches)
            if code not in (None, 75) and not (code == 1 and "no such file" in said and may_lag):
                r.record.saw("watch-ends", "Z1", value=[code, said], due=None, region=self.region, **facts)
                break
            time.sleep(r.random.choice([0.05, 0.05, 0.3, 2]))
            self.region = r.random.choice(REGIONS) if self.travels else self.region
        else:
            has_strayed = not points(self.directory.listings, self.batches)
            r.record.saw("watch-misses-a-change", "Z1", value=has_strayed or self.has_caught_up(), due=True, **facts)
        while not self.directory.is_done:
            time.sleep(0.5)
        r.record.saw("watch-fits-no-listings", "Z1", listings=self.directory.listings, batches=self.batches, **facts)


@story
def watched(r: Round) -> None:
    """Commands of all regions save, move and remove files in one directory. Each region has a watcher, and two more travel."""
    r.set_up()
    directory = Directory(r)
    watchers = [Watcher(r, directory, region, travels=False) for region in REGIONS]
    watchers += [Watcher(r, directory, r.random.choice(REGIONS), travels=True) for _ in range(2)]
    for thread in [r.world.spawn(directory.change), *(r.world.spawn(watcher.run) for watcher in watchers)]:
        thread.join()
