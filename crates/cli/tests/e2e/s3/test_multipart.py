import hashlib
import io
import os
import random
from typing import Any

from support import DEV_DIR, MIB, Case, Gateway, eventually, new_key, tidewater


def blocks() -> set[str]:
    return {name for disk in DEV_DIR.glob("data/*/disk-1/blocks") for _, _, names in os.walk(disk) for name in names}


class Multipart(Case):
    def begin(self, key: str, **options: object) -> dict[str, str]:
        return {**self.at(key), "UploadId": self.s3.create_multipart_upload(**self.at(key), **options)["UploadId"]}

    def part(self, upload: dict[str, str], number: int, body: bytes, s3: Any = None) -> dict[str, object]:
        return {
            "PartNumber": number,
            "ETag": (s3 or self.s3).upload_part(**upload, PartNumber=number, Body=body)["ETag"],
        }

    def complete(self, upload: dict[str, str], parts: list[dict[str, object]], **options: object) -> Any:
        return self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **options)

    def test_parts_come_in_any_order_through_any_gateway_and_appear_at_once(self) -> None:
        self.put("d/big", b"old")
        bodies = [random.randbytes(size) for size in [5 * MIB, 6 * MIB + 1, 10]]
        upload, other = self.begin("d/big", Metadata={"m": "1"}), Gateway()
        last = self.part(upload, 9, bodies[2], other.client(self.key))
        other.kill()
        stale = self.part(upload, 1, bytes(5 * MIB))
        parts = [self.part(upload, 1, bodies[0]), self.part(upload, 4, bodies[1]), last]
        unused = self.part(upload, 2, b"unused")
        self.assertEqual([it["PartNumber"] for it in self.s3.list_parts(**upload)["Parts"]], [1, 2, 4, 9])
        for code, wrong in [
            ("InvalidPart", [stale, last]),
            ("InvalidPartOrder", parts[::-1]),
            ("EntityTooSmall", [unused, last]),
        ]:
            with self.refused(code):
                self.complete(upload, wrong)
        with self.refused("PreconditionFailed"):
            self.complete(upload, parts, IfNoneMatch="*")
        self.assertEqual((self.keys(), self.get("d/big")), (["d/big"], b"old"))

        etag = hashlib.md5(b"".join(hashlib.md5(body).digest() for body in bodies)).hexdigest()
        for _repeat in range(2):
            self.assertEqual(self.complete(upload, parts)["ETag"], f'"{etag}-3"')
        whole = b"".join(bodies)
        self.assertTrue(self.get("d/big") == whole == tidewater("cat", f"/{self.bucket}/d/big"))
        self.assertEqual(
            self.get("d/big", Range=f"bytes={5 * MIB - 2}-{5 * MIB + 1}"), whole[5 * MIB - 2 : 5 * MIB + 2]
        )
        self.assertEqual(self.s3.head_object(**self.at("d/big"))["Metadata"], {"m": "1"})
        self.assertNotIn("Uploads", self.s3.list_multipart_uploads(Bucket=self.bucket))

    def test_boto3s_managed_transfers(self) -> None:
        body, back = random.randbytes(20 * MIB), io.BytesIO()
        self.s3.upload_fileobj(io.BytesIO(body), self.bucket, "a")
        self.s3.copy(self.at("a"), self.bucket, "new/b")
        self.s3.download_fileobj(self.bucket, "new/b", back)
        self.assertTrue(back.getvalue() == body)

    def test_copies_store_no_byte_again_whole_or_in_parts_and_outlive_their_source(self) -> None:
        body = random.randbytes(37 * MIB)
        self.put("first/a", body)
        before = blocks()
        whole = self.s3.copy_object(**self.at("second/b"), CopySource=self.at("first/a"))
        self.assertEqual(whole["CopyObjectResult"]["ETag"], f'"{hashlib.md5(body).hexdigest()}"')
        self.s3.copy(self.at("second/b"), self.bucket, "third/c")
        self.s3.copy(self.at("third/c"), self.bucket, "fourth/d", {"ChecksumAlgorithm": "SHA256"})
        self.assertLessEqual(blocks(), before)

        # Ranges in another order, another source and an uploaded part.
        other = random.randbytes(6 * MIB)
        self.put("fifth/e", other)
        upload, parts, expected = self.begin("mixed"), [], b""
        ranges = [("first/a", body, 3, 34 * MIB), ("fifth/e", other, 0, 6 * MIB), ("third/c", body, 0, 5 * MIB)]
        for number, (key, source, start, end) in enumerate(ranges, 1):
            options = {"CopySource": self.at(key), "CopySourceRange": f"bytes={start}-{end - 1}"}
            copied = self.s3.upload_part_copy(**upload, PartNumber=number, **options)
            parts.append({"PartNumber": number, "ETag": copied["CopyPartResult"]["ETag"]})
            expected += source[start:end]
            self.s3.delete_object(**self.at(key))
        self.assertEqual(sum(it["Size"] for it in self.s3.list_parts(**upload)["Parts"]), len(expected))
        self.complete(upload, [*parts, self.part(upload, 4, b"end")])
        self.assertTrue(self.get("mixed") == expected + b"end" and self.get("fourth/d") == body)

    def test_an_upload_is_its_users_alone(self) -> None:
        upload, stranger = self.begin("a"), self.gateway.client(new_key("--user", "1001"))
        self.assertEqual([it["Key"] for it in self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"]], ["a"])
        self.assertNotIn("Uploads", stranger.list_multipart_uploads(Bucket=self.bucket))
        for name in [upload["UploadId"], f"../1000/{upload['UploadId']}"]:
            with self.refused("NoSuchUpload"):
                stranger.abort_multipart_upload(**self.at("a"), UploadId=name)
        self.s3.abort_multipart_upload(**upload)
        with self.refused("NoSuchUpload"):
            self.part(upload, 1, b"late")

    def test_completing_stores_no_byte_again_and_an_abandoned_uploads_space_comes_back(self) -> None:
        before, body = blocks(), random.randbytes(8 * MIB)
        completed, abandoned = self.begin("completed"), self.begin("abandoned")
        parts = [self.part(completed, number, body) for number in [1, 2]]
        kept = blocks() - before
        self.complete(completed, parts)
        self.assertTrue(kept and blocks() - before == kept)

        self.part(abandoned, 1, body)
        collector = Gateway("--abandon-uploads-after", "2s")
        eventually("only the completed object has blocks", lambda: blocks() - before <= kept)
        collector.kill()
        with self.refused("NoSuchUpload"):
            self.s3.list_parts(**abandoned)
        self.assertTrue(blocks() - before == kept and self.get("completed") == body * 2)
        tidewater("check", "--contents")
        self.s3.delete_object(**self.at("completed"))
        eventually("its space comes back too", lambda: blocks() <= before)
