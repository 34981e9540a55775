"""Root changes a bucket at random, and three users try every way that S3 has to each object's bytes."""

import json
import random
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from subprocess import run

from botocore.exceptions import ClientError
from support import PROGRAM, Case, new_key, send, tidewater

SEED, STEPS, TEAM = 1, 60, 500
GROUPS = {1001: [1001, TEAM], 1002: [1002, TEAM], 1003: [1003]}
DIRS = ["a", "b", "a/c"]
KEYS = [f"{dir}/{name}" for dir in DIRS for name in "01"]


def allows(entry: dict, uid: int, wanted: int) -> bool:
    shift = 6 if entry["uid"] == uid else 3 if entry["gid"] in GROUPS[uid] else 0
    return bool(int(entry["mode"], 8) >> shift & wanted)


class Rights(Case):
    def setUp(self) -> None:
        super().setUp()
        self.random, self.top = random.Random(SEED), f"/{self.bucket}"
        self.users, self.urls = {}, {}
        for uid, groups in GROUPS.items():
            s3 = self.users[uid] = self.gateway.client(new_key("--user", ":".join(map(str, [uid, *groups]))))
            s3.create_bucket(Bucket=f"own-{uid}")
            self.urls[uid] = {key: s3.generate_presigned_url("get_object", self.at(key)) for key in KEYS}
        tidewater("mkdir", *(f"{self.top}/{it}" for it in DIRS))
        tidewater("chmod", "-R", "777", self.top)
        for key in KEYS:
            self.put(key, key.encode())

    def change(self, step: int) -> None:
        """Some of these are refused."""
        draw = self.random.choice
        one, other, dir = (f"{self.top}/{draw(it)}" for it in [KEYS, KEYS, DIRS])
        uid, key, body = draw([*GROUPS]), draw(KEYS), b"%d," % step * draw([1, 1000])
        with suppress(ClientError):
            self.users[uid].put_object(**self.at(key), Body=body)
        for command in draw(
            [
                [["chmod", draw(["600", "640", "604", "666"]), one]],
                [["chmod", draw(["700", "770", "711", "777", "777"]), dir]],
                [["chown", f"{uid}:{draw([uid, TEAM])}", draw([one, dir])]],
                [["mv", one, other]],
                [["rm", other], ["ln", one, other], ["chmod", "640", one]],
                [["rm", other], ["ln", "-s", one, other]],
                [["snapshot", "create", dir, str(step)], ["rm", other], ["ln", "-s", f"/.snapshots/{step}/0", other]],
                [["restore", one]],
            ]
        ):
            self.assertIn(run([PROGRAM, *command], capture_output=True).returncode, [0, 1], command)

    def ways(self, uid: int, key: str) -> list[Callable[[], bytes | None]]:
        s3, source, own = self.users[uid], self.at(key), {"Bucket": f"own-{uid}", "Key": "copy"}

        def get() -> bytes:
            return s3.get_object(**source, Range="bytes=0-")["Body"].read()

        def presigned() -> bytes | None:
            status, body = send("GET", self.urls[uid][key])
            self.assertIn(status, [200, 403, 404])
            return body if status == 200 else None

        def copy() -> bytes:
            s3.copy_object(**own, CopySource=source)
            return s3.get_object(**own)["Body"].read()

        def copy_in_parts() -> bytes:
            upload = own | {"UploadId": s3.create_multipart_upload(**own)["UploadId"]}
            etag = s3.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]["ETag"]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
            return s3.get_object(**own)["Body"].read()

        return [get, presigned, copy, copy_in_parts]

    def test_each_user_gets_just_the_bytes_that_are_open_to_them_now(self) -> None:
        outcomes: Counter[bool] = Counter()
        for step in range(STEPS):
            self.change(step)
            paths = [it["path"] for it in json.loads(tidewater("ls", "-R", "--json", self.top))]
            tree = {it["path"]: it for it in json.loads(tidewater("stat", "--json", *paths))}
            key = self.random.choice(KEYS)
            path = f"{self.top}/{key}"
            is_file = tree.get(path, {}).get("kind") == "file"
            body = tidewater("cat", path) if is_file else None
            for uid in GROUPS:
                reaches = all(allows(it, uid, 1) for dir, it in tree.items() if path.startswith(f"{dir}/"))
                is_open = is_file and reaches and allows(tree[path], uid, 4)
                outcomes[is_open] += is_file
                for way in self.random.sample(self.ways(uid, key), 2):
                    try:
                        got = way()
                    except ClientError as error:
                        self.assertIn(error.response["Error"]["Code"], ["AccessDenied", "NoSuchKey"])
                        got = None
                    self.assertEqual(got, body if is_open else None, f"step {step}: {way.__name__} of {key} by {uid}")
        self.assertGreater(min(outcomes[True], outcomes[False]), 15, "too little was tried")
