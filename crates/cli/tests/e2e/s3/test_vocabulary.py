"""What the gateway does not understand changes nothing."""

import base64
import hashlib
from datetime import datetime
from typing import Any
from urllib.parse import quote, urlencode

from botocore import xform_name
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from support import REGION, Case, send, tidewater

# The other modules show that these work.
SUPPORTED = """
    AbortMultipartUpload CompleteMultipartUpload CopyObject CreateBucket CreateMultipartUpload DeleteBucket DeleteObject
    DeleteObjects GetBucketLocation GetBucketVersioning GetObject GetObjectAttributes GetObjectTagging HeadBucket
    HeadObject ListBuckets ListMultipartUploads ListObjectVersions ListObjects ListObjectsV2 ListParts PutObject
    UploadPart UploadPartCopy
"""


def example(shape: Any) -> Any:
    """The least that botocore takes for a value of that shape."""
    if shape.type_name == "structure":
        names = list(shape.members)[:1] if shape.is_tagged_union else shape.required_members
        return {name: example(shape.members[name]) for name in names}
    if shape.type_name == "string":
        return shape.enum[0] if shape.enum else "x" * max(1, shape.metadata.get("min", 1))
    plain = {"list": [], "map": {}, "blob": b"x", "boolean": True, "timestamp": datetime(2030, 1, 1)}
    return plain.get(shape.type_name, 1)


class Vocabulary(Case):
    def presigned(self, method: str, key: str, query: dict[str, str]) -> str:
        request = AWSRequest(method, f"{self.gateway.url}/{self.bucket}/{key}?{urlencode(query, quote_via=quote)}")
        S3SigV4QueryAuth(Credentials(self.key["access_key"], self.key["secret_key"]), "s3", REGION).add_auth(request)
        return request.url

    def test_every_other_operation_of_botocore_gets_501_and_changes_nothing(self) -> None:
        s3 = self.gateway.client(self.key, inject_host_prefix=False)
        model, empty = s3.meta.service_model, f"{self.bucket}-empty"
        s3.create_bucket(Bucket=empty)
        self.put("k", b"precious")

        def state() -> list[bytes]:
            return [tidewater("stat", "--json", f"/{it}") for it in (empty, self.bucket, f"{self.bucket}/k")]

        before = state()
        # Only its host tells ListDirectoryBuckets from ListBuckets.
        for name in sorted(set(model.operation_names) - {*SUPPORTED.split(), "ListDirectoryBuckets"}):
            with self.subTest(name):
                arguments = example(model.operation_model(name).input_shape)
                place = self.at("k") if "Key" in arguments else {"Bucket": empty}
                with self.assertRaises(ClientError) as caught:
                    getattr(s3, xform_name(name))(**{it: place.get(it, value) for it, value in arguments.items()})
                self.assertEqual(caught.exception.response["ResponseMetadata"]["HTTPStatusCode"], 501)
        self.assertEqual(state(), before)

    def test_a_write_with_an_unknown_word_is_refused(self) -> None:
        self.put("k", b"precious")
        for method in "PUT", "DELETE":
            for name in "future", "partNumber", "X-Amz-Future", "x-amz-copy-source", "x-amz-tagging", "x-amz-acl":
                self.assertEqual(send(method, self.presigned(method, "k", {name: "1"}))[0], 501, name)
            for header in {"Content-Range": "bytes 0-0/8"}, {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}:
                self.assertEqual(send(method, self.presigned(method, "k", {}), headers=header)[0], 501, header)
        with self.refused("NotImplemented"):
            self.s3.delete_object(**self.at("k"), ExpectedBucketOwner="123456789012")
        self.assertEqual(self.get("k"), b"precious")

    def test_the_parameters_of_a_presigned_url_count_as_headers(self) -> None:
        as_javascript = {"x-id": "PutObject", "x-amz-checksum-crc32": "AAAAAA==", "x-amz-meta-owner": "ada"}
        self.assertEqual(send("PUT", self.presigned("PUT", "k", as_javascript), b"first")[0], 200)
        self.assertEqual(self.s3.head_object(**self.at("k"))["Metadata"], {"owner": "ada"})
        checksum = base64.b64encode(hashlib.sha256(b"meant").digest()).decode()
        url = self.presigned("PUT", "k", {"X-Amz-Checksum-Sha256": checksum})
        self.assertEqual((send("PUT", url, b"other")[0], self.get("k")), (400, b"first"))
        self.assertEqual((send("PUT", url, b"meant")[0], self.get("k")), (200, b"meant"))

    def test_version_2_is_refused_where_it_leaves_something_unsigned(self) -> None:
        old = self.gateway.client(self.key, signature=None)
        self.assertEqual(
            send("PUT", old.generate_presigned_url("put_object", self.at("k")) + "&x-amz-meta-a=1")[0], 403
        )
        listing = old.generate_presigned_url("list_objects", {"Bucket": self.bucket})
        self.assertEqual(send("GET", listing.replace("?", "/?"))[0], 403)
        self.assertEqual(send("GET", self.s3.generate_presigned_url("list_objects", {"Bucket": self.bucket}))[0], 200)
