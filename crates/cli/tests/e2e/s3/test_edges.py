"""Unusual requests get the answer that they are due."""

from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support import DEV_DIR, MIB, REGION, SCRATCH, Case, Gateway, new_key, send, tidewater


class Edges(Case):
    def test_a_list_of_etags_matches_by_any_of_them(self) -> None:
        listed = f'"0", {self.put("k")["ETag"]}, "1"'
        self.assertEqual(self.get("k", IfMatch=listed), b"x")
        with self.refused("304"):
            self.get("k", IfNoneMatch=listed)
        with self.refused("PreconditionFailed"):
            self.put("k", IfMatch='"0", "1"')
        self.put("k", IfMatch=listed)

    def test_a_connection_ends_after_an_empty_put_that_got_no_continue(self) -> None:
        url = urlsplit(self.s3.generate_presigned_url("put_object", self.at("k")))
        with closing(HTTPConnection(url.netloc)) as connection:
            connection.request("PUT", f"{url.path}?{url.query}", b"", {"Expect": "100-continue"})
            answer = connection.getresponse()
            self.assertEqual((answer.status, answer.read(), answer.headers["Connection"]), (200, b"", "close"))

    def test_metadata_may_be_many_short_items(self) -> None:
        metadata = {f"k{number}": "v" for number in range(90)}
        self.put("k", Metadata=metadata)
        self.assertEqual(self.s3.head_object(**self.at("k"))["Metadata"], metadata)

    def test_a_refusal_reaches_a_caller_who_first_sends_all_of_a_long_body(self) -> None:
        url = self.s3.generate_presigned_url("put_object", {"Bucket": "missing", "Key": "k"})
        self.assertEqual(send("PUT", url, bytes(30 * MIB))[0], 404)

    def test_a_document_in_broken_chunks_is_the_callers_fault(self) -> None:
        upload = self.s3.create_multipart_upload(**self.at("k"))
        url = f"{self.gateway.url}/{self.bucket}/k?uploadId={upload['UploadId']}"
        chunked = {"x-amz-content-sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length": "1"}
        request = AWSRequest("POST", url, chunked)
        SigV4Auth(Credentials(self.key["access_key"], self.key["secret_key"]), "s3", REGION).add_auth(request)
        for body in b"no chunk\r\n", b"5\r\nab":
            self.assertEqual(send("POST", url, body, dict(request.headers))[0], 400)

    def test_a_key_that_xml_cannot_hold_is_uploaded_and_deleted_in_a_batch(self) -> None:
        for key in "a\x01b", "a\ufffeb":
            upload = {**self.at(key), "UploadId": self.s3.create_multipart_upload(**self.at(key))["UploadId"]}
            self.s3.upload_part(**upload, PartNumber=1, Body=b"x")
            part = {"PartNumber": 1, "ETag": self.s3.list_parts(**upload)["Parts"][0]["ETag"]}
            self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
            self.assertEqual(self.keys(), [key])
            self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": key}]})

    def test_a_key_whose_file_was_out_of_the_way_of_its_revocation_has_ended(self) -> None:
        key = new_key("--user", "1000:100")
        path = f"/.s3/keys/{key['access_key']}"
        tidewater("issue", DEV_DIR, "user:1000:100", SCRATCH / "user.toml")
        user = "--cluster", SCRATCH / "user.toml"
        tidewater(*user, "mv", path, f"{path}.hidden")
        tidewater("s3", "key", "revoke", key["access_key"], code=1)
        tidewater(*user, "mv", f"{path}.hidden", path, code=1)
        with self.refused("InvalidAccessKeyId"):
            self.gateway.client(key).list_buckets()

    def test_a_file_in_the_place_of_its_directories_stops_no_gateway(self) -> None:
        tidewater("rm", "-r", "/.s3/uploads")
        tidewater("put", "-", "/.s3/uploads")
        Gateway().client(self.key).create_multipart_upload(**self.at("k"))
