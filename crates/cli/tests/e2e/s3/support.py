"""Gateways and clients for the cluster in $DEV_DIR. Every client is told its loopback endpoint, region and key."""

import http.client
import json
import os
import signal
import subprocess
import time
import unittest
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
    del os.environ[name]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)

PROGRAM = os.environ["TIDEWATER"]
DEV_DIR = Path(os.environ["DEV_DIR"])
SCRATCH = DEV_DIR.parent
os.environ["TIDEWATER_CLUSTER"] = str(DEV_DIR / "cluster.toml")
REGION = "us-east-1"
MIB = 1 << 20

Key = dict[str, str]


def tidewater(*arguments: object, stdin: bytes = b"", code: int = 0) -> bytes:
    ended = subprocess.run([PROGRAM, *map(str, arguments)], input=stdin, capture_output=True)
    assert ended.returncode == code, (arguments, ended.stdout, ended.stderr)
    return ended.stdout


def new_key(*options: object) -> Key:
    return json.loads(tidewater("s3", "key", "create", "--json", *options))


def eventually(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.1)


def pause(pid: int) -> None:
    """One thread takes the signal, and until it gets a core the others go on answering."""

    def has_stopped(thread: Path) -> bool:
        with suppress(FileNotFoundError, ProcessLookupError):
            return "State:\tT" in (thread / "status").read_text()
        return False

    os.kill(pid, signal.SIGSTOP)
    eventually("every thread has stopped", lambda: all(map(has_stopped, Path(f"/proc/{pid}/task").iterdir())))


class Gateway:
    def __init__(self, *options: object) -> None:
        command = [PROGRAM, "s3", "serve", "--listen", "127.0.0.1:0", "--umask", "022", *map(str, options)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        unittest.addModuleCleanup(self.kill)
        with self.process.stdout as stdout:
            self.url = stdout.readline().strip()
        assert "://127.0.0.1:" in self.url

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def client(self, key: Key, verify: str | None = None, signature: str | None = "s3v4", **more: object) -> Any:
        """It never retries, so every answer is seen."""
        config = Config(signature_version=signature, retries={"total_max_attempts": 1}, max_pool_connections=32, **more)
        return boto3.client(
            "s3",
            endpoint_url=self.url,
            region_name=REGION,
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=config,
            verify=verify,
        )


def send(method: str, url: str, body: bytes = b"", headers: dict[str, str] | None = None) -> tuple[int, bytes]:
    """One request, with its path exactly as given."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    connection.request(method, f"{parts.path}?{parts.query}", body, headers or {})
    response = connection.getresponse()
    answer = response.status, response.read()
    connection.close()
    return answer


class Case(unittest.TestCase):
    """Each test has a bucket of its own, which belongs to the user 1000."""

    options: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        cls.gateway, cls.key = Gateway(*cls.options), new_key("--user", "1000:100")
        cls.s3 = cls.gateway.client(cls.key)

    def setUp(self) -> None:
        self.bucket = f"b-{uuid.uuid4().hex[:12]}"
        self.s3.create_bucket(Bucket=self.bucket)

    def at(self, key: str) -> dict[str, str]:
        return {"Bucket": self.bucket, "Key": key}

    def put(self, key: str, body: bytes = b"x", **options: object) -> Any:
        return self.s3.put_object(**self.at(key), Body=body, **options)

    def get(self, key: str, **options: object) -> bytes:
        return self.s3.get_object(**self.at(key), **options)["Body"].read()

    def keys(self) -> list[str]:
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return [item["Key"] for page in pages for item in page.get("Contents", [])]

    @contextmanager
    def refused(self, *codes: str) -> Iterator[None]:
        with self.assertRaises(ClientError) as caught:
            yield
        self.assertIn(caught.exception.response["Error"]["Code"], codes)
