import io
import json
import os
import random
import signal

from support import DEV_DIR, MIB, Case, Gateway, eventually, pause, send, tidewater


class Faults(Case):
    def test_gateways_of_a_region_see_each_others_writes_and_the_primary_decides_conditions(self) -> None:
        tidewater("--region", "west", "sync")
        first, second = (Gateway("--region", "west").client(self.key) for _ in range(2))
        for turn in range(10):
            body = random.randbytes(MIB if turn % 2 else 9)
            etag = self.put("a", b"east %d" % turn)["ETag"]
            first.put_object(**self.at("a"), Body=body, IfMatch=etag)
            self.assertTrue(second.get_object(**self.at("a"))["Body"].read() == body == self.get("a"))
            with self.refused("PreconditionFailed"):
                second.put_object(**self.at("a"), Body=b"late", IfMatch=etag)

    def test_an_object_of_parts_is_copied_to_other_regions(self) -> None:
        body, west = random.randbytes(17 * MIB), Gateway("--region", "west").client(self.key)
        tidewater("--region", "west", "sync")
        west.upload_fileobj(io.BytesIO(body), self.bucket, "big")
        self.assertTrue(self.get("big") == body)
        tidewater("sync", "--contents")
        tidewater("--region", "west", "sync", "--contents")
        tidewater("check", "--contents")

    def test_a_region_that_is_cut_off_reads_and_refuses_to_write(self) -> None:
        self.put("a")
        tidewater("--region", "west", "sync")
        tidewater("dev", "cut", DEV_DIR, "west")
        self.addCleanup(tidewater, "--region", "west", "sync")
        self.addCleanup(tidewater, "dev", "heal", DEV_DIR)
        west = Gateway("--region", "west", "--timeout", "4s").client(self.key)
        self.assertEqual(west.get_object(**self.at("a"))["Body"].read(), b"x")
        with self.refused("ServiceUnavailable", "InternalError"):
            west.delete_object(**self.at("absent"))

    def test_an_outage_is_not_told_as_a_missing_object_or_key(self) -> None:
        self.put("a", bytes(MIB))
        url = Gateway("--timeout", "2s").client(self.key).generate_presigned_url("get_object", self.at("a"))
        nodes = json.loads(tidewater("dev", "nodes", DEV_DIR, "--json"))
        for role in ["storage", "meta"]:
            pids = [node["pid"] for node in nodes if node["role"] == role]
            try:
                for pid in pids:
                    pause(pid)
                self.assertEqual(send("GET", url)[0], 503)
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            eventually("it can be read again", lambda: send("GET", url) == (200, bytes(MIB)))
