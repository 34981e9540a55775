import json
import subprocess
import time

from boto3.s3.transfer import TransferConfig
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support import DEV_DIR, REGION, SCRATCH, Case, Gateway, eventually, new_key, send, tidewater


def credential(role: str) -> tuple[str, object]:
    file = SCRATCH / f"{role}.toml"
    tidewater("issue", DEV_DIR, role, file)
    return "--cluster", file


def setUpModule() -> None:
    """A user gets there before any gateway."""
    first = credential("user:2000:2000")
    new_key(*first)
    tidewater(*first, "mkdir", "/.s3/uploads/planted")


class Keys(Case):
    def test_root_takes_over_what_a_user_made_first(self) -> None:
        for path in ["/.s3", "/.s3/keys", "/.s3/uploads"]:
            self.assertEqual(json.loads(tidewater("stat", "--json", path))["uid"], 0)
        tidewater("stat", "/.s3/uploads/planted", code=1)

    def test_a_key_has_its_users_rights_and_no_more(self) -> None:
        self.put("open")
        self.put("closed/file")
        etag = self.put("secret")["ETag"]
        tidewater("chmod", "640", f"/{self.bucket}/secret")
        tidewater("chmod", "700", f"/{self.bucket}/closed")
        stat = json.loads(tidewater("stat", "--json", f"/{self.bucket}/open"))
        self.assertEqual((stat["uid"], stat["gid"]), (1000, 100))
        mate, stranger = (self.gateway.client(new_key("--user", user)) for user in ["1001:5:100", "1002"])
        stranger.create_bucket(Bucket="loot")
        self.assertEqual(mate.get_object(**self.at("secret"))["Body"].read(), b"x")
        self.assertEqual(stranger.get_object(**self.at("open"))["Body"].read(), b"x")
        self.assertNotEqual(stranger.list_objects_v2(Bucket=self.bucket, Prefix="s")["Contents"][0]["ETag"], etag)
        for attempt in [
            lambda: stranger.get_object(**self.at("secret")),
            lambda: stranger.get_object(**self.at("closed/file")),
            lambda: stranger.list_objects_v2(Bucket=self.bucket),
            lambda: stranger.put_object(**self.at("new"), Body=b""),
            lambda: stranger.put_object(**self.at("open"), Body=b""),
            lambda: stranger.delete_object(**self.at("open")),
            lambda: stranger.create_multipart_upload(**self.at("new")),
            lambda: stranger.copy_object(Bucket="loot", Key="k", CopySource=self.at("secret")),
        ]:
            with self.refused("AccessDenied"):
                attempt()
        self.put("secret", b"again")
        self.s3.copy_object(**self.at("copy"), CopySource=self.at("secret"))
        for key in ["secret", "copy"]:
            with self.refused("AccessDenied"):
                stranger.get_object(**self.at(key))

    def test_a_copy_of_a_private_object_is_private_however_it_is_made(self) -> None:
        self.put("secret", b"secret")
        tidewater("chmod", "600", f"/{self.bucket}/secret")
        source, in_parts = self.at("secret"), TransferConfig(multipart_threshold=1)
        self.put("old")
        for key in ["new", "old"]:
            self.s3.copy(source, self.bucket, key, Config=in_parts)
        self.s3.copy_object(**self.at("matched"), CopySource=source, IfMatch=self.put("matched")["ETag"])
        stranger = self.gateway.client(new_key("--user", "1002"))
        for key in ["new", "old", "matched"]:
            self.assertEqual(self.get(key), b"secret")
            with self.subTest(key), self.refused("AccessDenied"):
                stranger.get_object(**self.at(key))
        self.put("open")
        self.s3.copy(self.at("open"), self.bucket, "shared", Config=in_parts)
        self.assertEqual(stranger.get_object(**self.at("shared"))["Body"].read(), b"x")

    def test_a_read_only_key_changes_nothing(self) -> None:
        self.put("a")
        reader = self.gateway.client(new_key("--user", "1000:100", "--read-only"))
        self.assertEqual(reader.get_object(**self.at("a"))["Body"].read(), b"x")
        with self.refused("AccessDenied"):
            reader.delete_object(**self.at("a"))

    def test_users_manage_their_own_keys_and_see_no_other(self) -> None:
        alice, bob = credential("user:2001:2001"), credential("user:2002:2002")
        key = new_key(*alice)
        name, path = key["access_key"], f"/.s3/keys/{key['access_key']}"
        s3 = self.gateway.client(key)
        self.assertEqual(s3.list_buckets()["Owner"]["ID"], "2001")
        self.assertEqual(
            [it["access_key"] for it in json.loads(tidewater(*alice, "s3", "key", "list", "--json"))], [name]
        )
        self.assertEqual(json.loads(tidewater(*bob, "s3", "key", "list", "--json")), [])
        self.assertNotIn(key["secret_key"].encode(), tidewater("s3", "key", "list", "--json"))
        tidewater(*bob, "cat", path, code=1)
        tidewater(*bob, "s3", "key", "revoke", name, code=1)
        tidewater(*bob, "s3", "key", "create", "--user", "0", code=1)
        tidewater(*bob, "s3", "serve", code=2)
        with self.refused("InvalidBucketName"):
            self.gateway.client(new_key("--user", "0")).get_object(Bucket=".s3", Key=f"keys/{name}")

        record = tidewater(*alice, "cat", path)
        tidewater(*alice, "put", "--replace", "-", path, stdin=record.replace(b":2001", b":0"))
        with self.refused("InvalidAccessKeyId"):
            s3.list_buckets()
        tidewater(*alice, "put", "--replace", "-", path, stdin=record)
        with self.refused("InvalidAccessKeyId"):
            s3.list_buckets()

        key = new_key(*alice)
        name, path, s3 = key["access_key"], f"/.s3/keys/{key['access_key']}", self.gateway.client(key)
        record = tidewater(*alice, "cat", path)
        s3.list_buckets()
        tidewater("s3", "key", "revoke", name)
        tidewater(*alice, "put", "--replace", "-", path, stdin=record, code=1)
        tidewater(*alice, "restore", path, code=1)
        with self.refused("InvalidAccessKeyId"):
            s3.list_buckets()

    def test_a_key_ends_with_the_credential_that_made_it(self) -> None:
        carol = credential("user:2003:2003")
        url = self.gateway.client(new_key(*carol)).generate_presigned_url("list_buckets")
        self.assertEqual(send("GET", url)[0], 200)
        tidewater("admin", "revoke", carol[1])
        eventually("the key is refused", lambda: send("GET", url)[0] == 403)

    def test_no_symbolic_link_is_followed(self) -> None:
        outside = f"/outside-{self.bucket}"
        tidewater("mkdir", outside)
        tidewater("chmod", "777", outside)
        tidewater("put", "-", f"{outside}/file", stdin=b"outside")
        for target, link in [
            (outside, f"/{self.bucket}/dir"),
            (f"{outside}/file", f"/{self.bucket}/file"),
            (outside, "/link"),
        ]:
            tidewater("ln", "-s", target, link)
        for key in ["file", "dir/file", "dir/"]:
            with self.refused("NoSuchKey"):
                self.get(key)
        for key in ["dir/new", "dir/new/deep", "dir/new/", "dir/"]:
            with self.refused("KeyConflict"):
                self.put(key, b"")
        with self.refused("NoSuchBucket"):
            self.s3.get_object(Bucket="link", Key="file")
        self.assertEqual((self.keys(), self.s3.list_objects_v2(Bucket=self.bucket, Prefix="dir/")["KeyCount"]), ([], 0))
        self.s3.delete_object(**self.at("dir/file"))
        self.put("file")
        self.assertEqual(len(json.loads(tidewater("ls", "--json", outside))), 1)
        self.assertEqual(tidewater("cat", f"{outside}/file"), b"outside")


class Signatures(Case):
    def test_a_request_needs_the_right_signature(self) -> None:
        self.put("a")
        with self.refused("SignatureDoesNotMatch"):
            self.gateway.client({**self.key, "secret_key": "wrong"}).get_object(**self.at("a"))
        with self.refused("InvalidAccessKeyId"):
            self.gateway.client({**self.key, "access_key": "A" * 20}).get_object(**self.at("a"))
        with self.refused("InvalidRequest"):
            self.gateway.client(self.key, signature="s3").get_object(**self.at("a"))
        self.assertEqual(send("GET", f"{self.gateway.url}/{self.bucket}/a")[0], 403)

    def test_presigned_urls_do_what_they_say_until_they_expire(self) -> None:
        self.put("secret", b"secret")
        # By default boto3 presigns with version 2.
        for s3 in [self.s3, self.gateway.client(self.key, signature=None)]:
            put, get = (s3.generate_presigned_url(it, self.at("drop")) for it in ["put_object", "get_object"])
            brief = s3.generate_presigned_url("get_object", self.at("drop"), ExpiresIn=1)
            self.assertEqual(send("PUT", put, b"mine")[0], 200)
            self.assertEqual(send("PUT", put, headers={"x-amz-copy-source": f"{self.bucket}/secret"})[0], 403)
            self.assertEqual(send("DELETE", put)[0], 403)
            self.assertEqual(send("GET", get.replace("/drop", "/secret"))[0], 403)
            self.assertEqual(send("GET", get), (200, b"mine"))
            time.sleep(2)
            self.assertEqual(send("GET", brief)[0], 403)

    def test_a_signed_request_cannot_be_given_another_body_or_header(self) -> None:
        self.put("secret")
        url = f"{self.gateway.url}/{self.bucket}/a"
        request = AWSRequest("PUT", url, data=b"signed")
        S3SigV4Auth(Credentials(*self.key.values()), "s3", REGION).add_auth(request)
        headers = dict(request.headers)
        self.assertEqual(send("PUT", url, b"forged", headers)[0], 400)
        self.assertEqual(send("PUT", url, b"", headers)[0], 400)
        self.assertEqual(send("PUT", url, b"signed", {**headers, "x-amz-copy-source": f"{self.bucket}/secret"})[0], 403)
        self.assertEqual(self.keys(), ["secret"])
        self.assertEqual(send("PUT", url, b"signed", headers)[0], 200)

    def test_a_chunked_body_that_ends_early_saves_nothing(self) -> None:
        class Streaming(S3SigV4Auth):
            def payload(self, request: AWSRequest) -> str:
                return "STREAMING-UNSIGNED-PAYLOAD-TRAILER"

        url = f"{self.gateway.url}/{self.bucket}/a"
        headers = {"x-amz-decoded-content-length": "6", "x-amz-trailer": "x-amz-checksum-crc32"}
        request = AWSRequest("PUT", url, headers={**headers, "content-encoding": "aws-chunked"})
        Streaming(Credentials(*self.key.values()), "s3", REGION).add_auth(request)
        whole = b"3\r\nabc\r\n3\r\ndef\r\n0\r\nx-amz-checksum-crc32:S4457w==\r\n\r\n"
        for body in [whole[:8], whole[:16], whole[:19], whole.replace(b"def", b"deg")]:
            self.assertEqual(send("PUT", url, body, dict(request.headers))[0], 400, body)
        self.assertEqual(self.keys(), [])
        self.assertEqual((send("PUT", url, whole, dict(request.headers))[0], self.get("a")), (200, b"abcdef"))

    def test_tls(self) -> None:
        cert, key = SCRATCH / "cert.pem", SCRATCH / "key.pem"
        options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1".split()
        subprocess.run(["openssl", *options, "-out", cert, "-keyout", key], check=True, capture_output=True)
        s3 = Gateway("--tls-cert", cert, "--tls-key", key).client(self.key, verify=str(cert))
        # Over TLS boto3 sends chunks, and the checksum after them.
        s3.put_object(**self.at("a"), Body=b"abc" * 1_000_000)
        answer = s3.get_object(**self.at("a"))
        self.assertNotIn("ContentEncoding", answer)
        self.assertTrue(answer["Body"].read() == b"abc" * 1_000_000)
        tidewater("s3", "serve", "--tls-cert", key, "--tls-key", key, code=2)
