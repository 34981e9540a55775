import base64
import hashlib
import itertools
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from urllib.parse import urlsplit

from botocore.exceptions import ClientError
from botocore.handlers import set_list_objects_encoding_type_url
from support import MIB, PROGRAM, SCRATCH, Case, Gateway, eventually, tidewater


class Objects(Case):
    def test_bytes_and_ranges_are_the_same_in_every_interface(self) -> None:
        for size in [0, 1, 1025, 4 * MIB, 37 * MIB + 3]:
            body = random.randbytes(size)
            self.assertEqual(self.put("a/b ü+%&", body)["ETag"], f'"{hashlib.md5(body).hexdigest()}"')
            self.assertTrue(self.get("a/b ü+%&") == body == tidewater("cat", f"/{self.bucket}/a/b ü+%&"))
        for asked, expected in [("5-9", body[5:10]), ("-7", body[-7:]), ("3-", body[3:]), ("9-99999999", body[9:])]:
            self.assertTrue(self.get("a/b ü+%&", Range=f"bytes={asked}") == expected, asked)
        with self.refused("InvalidRange"):
            self.get("a/b ü+%&", Range=f"bytes={size}-")

    def test_headers_and_metadata_are_kept_copied_and_replaced(self) -> None:
        given = {"ContentType": "text/csv", "CacheControl": "no-cache", "Metadata": {"owner": "me"}}
        etag = self.put("a", b"1,2", **given)["ETag"]
        self.s3.copy_object(**self.at("d/b"), CopySource=self.at("a"))
        head = self.s3.head_object(**self.at("d/b"))
        self.assertEqual({name: head[name] for name in given}, given)
        self.assertEqual((head["ETag"], self.get("d/b")), (etag, b"1,2"))
        self.assertEqual(
            self.s3.get_object_attributes(**self.at("a"), ObjectAttributes=["ObjectSize"])["ObjectSize"], 3
        )
        self.s3.copy_object(**self.at("a"), CopySource=self.at("a"), MetadataDirective="REPLACE", Metadata={"n": "1"})
        self.assertEqual(self.s3.head_object(**self.at("a"))["Metadata"], {"n": "1"})
        with self.refused("MetadataTooLarge"):
            self.put("big", Metadata={"m": "x" * 5000})

    def test_a_file_that_is_written_elsewhere_gets_a_new_etag_and_loses_its_checksum(self) -> None:
        old = self.put("a", b"old")["ETag"]
        self.assertIn("ChecksumCRC32", self.s3.head_object(**self.at("a"), ChecksumMode="ENABLED"))
        tidewater("put", "--replace", "-", f"/{self.bucket}/a", stdin=b"new")
        head = self.s3.head_object(**self.at("a"), ChecksumMode="ENABLED")
        self.assertNotEqual(head["ETag"], old)
        self.assertNotIn("ChecksumCRC32", head)
        self.assertEqual(self.s3.list_objects_v2(Bucket=self.bucket)["Contents"][0]["ETag"], head["ETag"])
        self.assertEqual(self.get("a", IfMatch=head["ETag"], ChecksumMode="ENABLED"), b"new")
        with self.refused("PreconditionFailed"):
            self.put("a", IfMatch=old)

    def test_conditional_gets(self) -> None:
        etag, date = self.put("a")["ETag"], self.s3.head_object(**self.at("a"))["LastModified"]
        before = date - timedelta(seconds=1)
        self.assertEqual(self.get("a", IfMatch=etag, IfUnmodifiedSince=before, IfModifiedSince=before), b"x")
        for code, condition in [
            ("304", {"IfNoneMatch": etag}),
            ("304", {"IfModifiedSince": date}),
            ("PreconditionFailed", {"IfMatch": '"other"'}),
            ("PreconditionFailed", {"IfUnmodifiedSince": before}),
        ]:
            with self.refused(code):
                self.get("a", **condition)

    def test_of_racing_conditional_puts_through_two_gateways_exactly_one_wins(self) -> None:
        clients = [self.s3, Gateway().client(self.key)]

        def attempt(number: int, key: str, condition: dict[str, str]) -> bytes | None:
            body = random.randbytes(2000)
            try:
                clients[number % 2].put_object(**self.at(key), Body=body, **condition)
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "PreconditionFailed")
                return None
            return body

        with ThreadPoolExecutor(8) as pool:
            for turn in range(12):
                key = f"log{turn // 3}/commit"
                condition = (
                    {"IfMatch": self.s3.head_object(**self.at(key))["ETag"]} if turn % 3 else {"IfNoneMatch": "*"}
                )
                outcomes = pool.map(attempt, range(8), [key] * 8, [condition] * 8)
                self.assertEqual([body for body in outcomes if body], [self.get(key)])
        with self.refused("NoSuchKey"):
            self.put("absent", IfMatch='"0"')

    def test_an_exclusive_put_that_races_a_delete_meets_no_conflict(self) -> None:
        def churn(_: int) -> None:
            for _ in range(60):
                try:
                    self.put("a", IfNoneMatch="*")
                except ClientError as error:
                    self.assertEqual(error.response["Error"]["Code"], "PreconditionFailed")
                self.s3.delete_object(**self.at("a"))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(churn, range(8)))
        self.put("dir/file")
        with self.refused("KeyConflict"):
            self.put("dir", IfNoneMatch="*")

    def test_a_mount_may_overwrite_a_conditional_put(self) -> None:
        etag, mount = self.put("a")["ETag"], SCRATCH / "mount"
        mount.mkdir()
        tidewater("chmod", "666", f"/{self.bucket}/a")
        process = subprocess.Popen([PROGRAM, "mount", mount])
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        eventually("it is mounted", (mount / self.bucket).exists)
        with (mount / self.bucket / "a").open("wb", buffering=0) as file:
            file.write(b"mount")
            self.put("a", b"gateway", IfMatch=etag)
        self.assertEqual(self.get("a"), b"mount")

    def test_a_carriage_return_is_listed_as_itself_without_url_encoding(self) -> None:
        self.put("Icon\r", b"a\r\n")
        self.assertEqual(self.get("Icon\r"), b"a\r\n")
        s3 = self.gateway.client(self.key)
        s3.meta.events.unregister("before-parameter-build.s3.ListObjectsV2", set_list_objects_encoding_type_url)
        listing = s3.list_objects_v2(Bucket=self.bucket)
        self.assertEqual((listing.get("EncodingType"), listing["Contents"][0]["Key"]), (None, "Icon\r"))

    def test_a_key_that_collides_or_is_no_path_is_refused(self) -> None:
        self.put("dir/file")
        for key in ["dir", "dir/file/below", "dir/file/deep/below", "other/"]:
            with self.refused("KeyConflict"):
                self.put(key)
        for key in ["../escaped", "dir/../file", "a//b", "/a", "./a", "a\0b", "x" * 256, "x/" * 600 + "x"]:
            with self.refused("InvalidArgument", "KeyTooLongError"):
                self.put(key)
        with self.refused("NoSuchKey"):
            self.get("dir")
        self.s3.delete_object(**self.at("dir"))
        self.assertEqual(self.keys(), ["dir/file"])
        with self.refused("NoSuchBucket"):
            self.s3.put_object(Bucket="absent", Key="a/b", Body=b"")

    def test_a_wrong_or_cut_upload_saves_nothing(self) -> None:
        self.put("kept", b"old")
        wrong = base64.b64encode(bytes(16)).decode()
        for key, size in itertools.product(["kept", "new/file"], [10, 5 * MIB]):
            with self.refused("BadDigest"):
                self.put(key, bytes(size), ContentMD5=wrong)
            with self.refused("BadDigest"):
                self.put(key, bytes(size), ChecksumCRC32="AAAAAQ==")
            url = urlsplit(self.s3.generate_presigned_url("put_object", self.at(key)))
            with socket.create_connection((url.hostname, url.port)) as connection:
                head = (
                    f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {size + 1}\r\n\r\n"
                )
                connection.sendall(head.encode() + bytes(size))
                connection.shutdown(socket.SHUT_WR)
                self.assertNotIn(b" 200 ", connection.recv(100))
        self.assertEqual((self.keys(), self.get("kept")), (["kept"], b"old"))

    def test_only_the_directories_that_keys_implied_go_with_their_last_object(self) -> None:
        tidewater("mkdir", f"/{self.bucket}/made")
        tidewater("chmod", "777", f"/{self.bucket}/made")
        self.put("put/", b"")
        keys = ["a/b/c", "a/d/e", "closed/f", "made/f", "put/f"]
        for key in keys:
            self.put(key)
        tidewater("chmod", "700", f"/{self.bucket}/closed")
        answer = self.s3.delete_objects(
            Bucket=self.bucket, Delete={"Objects": [{"Key": k} for k in [*keys, "no", "../x"]]}
        )
        self.assertEqual((len(answer["Deleted"]), [error["Key"] for error in answer["Errors"]]), (6, ["../x"]))
        self.assertEqual(self.keys(), ["closed/", "made/", "put/"])
        with self.refused("BucketNotEmpty"):
            self.s3.delete_bucket(Bucket=self.bucket)
        for key in self.keys():
            self.s3.delete_object(**self.at(key))
        self.s3.delete_bucket(Bucket=self.bucket)

    def test_puts_succeed_while_deletes_prune_their_directory(self) -> None:
        def churn(number: int) -> None:
            for _ in range(15):
                self.put(f"a/b/{number}", b"%d" % number)
                self.assertEqual(self.get(f"a/b/{number}"), b"%d" % number)
                self.s3.delete_object(**self.at(f"a/b/{number}"))

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(churn, range(3)))

    def test_what_cannot_be_done_is_refused_and_not_ignored(self) -> None:
        self.put("kept")
        for option in [{"ServerSideEncryption": "AES256"}, {"ACL": "public-read"}, {"WriteOffsetBytes": 1}]:
            with self.refused("NotImplemented"):
                self.put("kept", b"new", **option)
        with self.refused("NotImplemented"):
            self.s3.delete_object(**self.at("kept"), IfMatch='"other"')
        self.assertEqual(self.get("kept"), b"x")


class Listings(Case):
    def check(self, keys: list[str], prefix: str, delimiter: str, after: str, size: int) -> None:
        def item(key: str) -> str:
            head, found, _ = key[len(prefix) :].partition(delimiter) if delimiter else ("", "", "")
            return prefix + head + found if found else key

        expected = sorted(it for it in {item(key) for key in keys if key.startswith(prefix)} if it > after)
        for operation, marker in [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")]:
            query = {"Prefix": prefix, "Delimiter": delimiter, marker: after, "PaginationConfig": {"PageSize": size}}
            listed = []
            for page in self.s3.get_paginator(operation).paginate(Bucket=self.bucket, **query):
                objects = [it["Key"] for it in page.get("Contents", [])]
                self.assertEqual(objects, sorted(objects))
                listed += sorted(objects + [it["Prefix"] for it in page.get("CommonPrefixes", [])])
            self.assertEqual(listed, expected, query)

    def test_any_query_lists_what_s3_would(self) -> None:
        dice = random.Random(1)
        names = ["a", "a-b", "a.b", "a0", "a-", "a b", "b", ".a", "-", "é"]
        paths = {"/".join(dice.choices(names, k=dice.randint(1, 3))) for _ in range(90)} | {"a-b", "a.b", "a/x", "a0"}
        keys = [path for path in paths if not any(other.startswith(path + "/") for other in paths)] + ["a/", "c/d/"]
        for key in keys:
            self.put(key, b"")
        keys.sort()

        def piece() -> str:
            key = dice.choice(keys)
            return dice.choice(["", key[: dice.randint(0, len(key))]])

        self.check(keys, "", "", "", 1)
        for prefix in ["a//", "../", "/", "a/x/", ".", "a\x01"]:
            self.check(keys, prefix, "/", "", 5)
        for _ in range(120):
            self.check(
                keys, piece(), dice.choice(["", "", "/", "/", "-", "a/", "/a"]), piece(), dice.choice([3, 20, 1000])
            )

    def test_a_directory_is_listed_after_thousands_of_names_that_go_on_from_its_own(self) -> None:
        local = SCRATCH / "many"
        keys = ["a/x", "a0", "a-1000/y", *(f"a-{number}" for number in range(1001, 3200))]
        for key in keys:
            (local / key).parent.mkdir(parents=True, exist_ok=True)
            (local / key).touch()
        tidewater("put", "-r", local, f"/{self.bucket}/top")
        keys = [f"top/{key}" for key in keys]
        for prefix, delimiter, after in [("", "", ""), ("top/a", "/", ""), ("top/", "-", ""), ("", "", "top/a/")]:
            self.check(keys, prefix, delimiter, after, 1000)
