"""Requests that overlap, through two gateways, fit one order."""

import os
import signal
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from urllib.parse import urlsplit

from botocore.exceptions import ClientError
from support import Case, Gateway, pause, tidewater

ROUNDS = 40


def race(turn: int, *calls: Callable[[], Any]) -> list[int]:
    """The statuses of calls that begin one after another, further apart with each `turn`."""

    def status(position: int) -> int:
        time.sleep(position * turn * 0.0003)
        try:
            return calls[position]()["ResponseMetadata"]["HTTPStatusCode"]
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]

    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(status, range(len(calls))))


class Races(Case):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.other = Gateway().client(cls.key)

    def test_of_a_completion_and_an_abort_exactly_one_succeeds(self) -> None:
        for turn in range(ROUNDS):
            self.put("k", b"old")
            upload = {**self.at("k"), "UploadId": self.s3.create_multipart_upload(**self.at("k"))["UploadId"]}
            part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}
            complete = partial(self.s3.complete_multipart_upload, **upload, MultipartUpload={"Parts": [part]})
            statuses = race(turn, complete, partial(self.other.abort_multipart_upload, **upload))
            self.assertIn((statuses, self.get("k")), [([200, 404], b"new"), ([404, 204], b"old")])

    def test_crosswise_copies_never_swap_two_objects(self) -> None:
        there = partial(self.s3.copy_object, **self.at("x/a"), CopySource=self.at("y/b"))
        back = partial(self.other.copy_object, **self.at("y/b"), CopySource=self.at("x/a"))
        for _ in range(ROUNDS):
            self.put("x/a", b"a")
            self.put("y/b", b"b")
            self.assertEqual(race(0, there, back), [200, 200])
            self.assertEqual(self.get("x/a"), self.get("y/b"))

    def test_all_puts_of_a_busy_key_succeed(self) -> None:
        puts = [partial(s3.put_object, **self.at("d/k"), Body=b"x") for s3 in (self.s3, self.other)] * 16
        self.assertEqual(set(race(0, *puts)), {200})

    def test_a_retry_is_not_refused_for_its_own_object(self) -> None:
        s3 = self.gateway.client(self.key)
        s3.meta.events.register_first("needs-retry.s3.PutObject", lambda attempts, **_: 0 if attempts == 1 else None)
        etag = s3.put_object(**self.at("k"), Body=b"1", IfNoneMatch="*")["ETag"]
        s3.put_object(**self.at("k"), Body=b"2", IfMatch=etag)
        with self.refused("PreconditionFailed"):
            s3.put_object(**self.at("k"), Body=b"2", IfNoneMatch="*")

    def test_nothing_is_written_for_a_caller_who_has_hung_up(self) -> None:
        paused = Gateway()
        s3 = paused.client(self.key)
        self.put("k", b"later")
        pause(paused.process.pid)
        for method in "PUT", "DELETE":
            url = urlsplit(s3.generate_presigned_url(f"{method.lower()}_object", self.at("k")))
            with socket.create_connection((url.hostname, url.port)) as caller:
                caller.sendall(f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
        os.kill(paused.process.pid, signal.SIGCONT)
        for _ in range(ROUNDS):
            self.assertEqual(s3.get_object(**self.at("k"))["Body"].read(), b"later")

    def test_an_implied_directory_that_is_left_empty_is_in_nobodys_way(self) -> None:
        for key in "a/b/c", "d/e/f":
            self.put(key)
            tidewater("rm", f"/{self.bucket}/{key}")
        self.put("g/h/i")
        listed = self.s3.list_objects_v2(Bucket=self.bucket, Delimiter="/", MaxKeys=1)
        self.assertEqual((listed["CommonPrefixes"], listed["IsTruncated"]), ([{"Prefix": "g/"}], False))
        self.put("g/", b"", IfNoneMatch="*")
        for key in "g/", "g/h/i":
            self.s3.delete_object(**self.at(key))
        self.put("a")
        self.assertEqual(self.keys(), ["a"])
        self.s3.delete_object(**self.at("a"))
        self.s3.delete_bucket(Bucket=self.bucket)
