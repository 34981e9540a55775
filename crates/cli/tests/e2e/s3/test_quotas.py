import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from botocore.exceptions import ClientError
from support import MIB, Case, eventually, tidewater


class Quotas(Case):
    def used(self) -> int:
        [quota] = (it for it in json.loads(tidewater("quota", "list", "--json")) if it["path"] == f"/{self.bucket}")
        return (quota["bytes"] - quota["history_bytes"]) // MIB

    def begin(self, key: str) -> dict[str, str]:
        return {**self.at(key), "UploadId": self.s3.create_multipart_upload(**self.at(key))["UploadId"]}

    def part(self, upload: dict[str, str], number: int, mebibytes: int) -> dict[str, object]:
        answer = self.s3.upload_part(**upload, PartNumber=number, Body=bytes(mebibytes * MIB))
        return {"PartNumber": number, "ETag": answer["ETag"]}

    def fits(self, key: str, mebibytes: int) -> bool:
        with suppress(ClientError):
            return bool(self.put(key, bytes(mebibytes * MIB)))
        return False

    def test_parts_count_where_their_object_will_and_only_once(self) -> None:
        upload, other = self.begin("d/e/big"), self.begin("other")
        parts = [self.part(upload, 1, 5)]
        tidewater("quota", "set", f"/{self.bucket}", "--bytes", "12MiB")
        eventually("the gateway has heard of the quota", lambda: self.part(upload, 2, 0) and self.used() == 5)
        parts.append(self.part(upload, 2, 5))
        self.part(other, 1, 1)
        with self.refused("QuotaExceeded"):
            self.part(other, 2, 1)
        with self.refused("QuotaExceeded"):
            self.put("whole", bytes(MIB))
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.s3.abort_multipart_upload(**other)
        self.assertEqual((self.used(), self.get("d/e/big")), (10, bytes(10 * MIB)))
        with self.refused("QuotaExceeded"):
            self.s3.copy_object(**self.at("copy"), CopySource=self.at("d/e/big"))
        self.s3.delete_object(**self.at("d/e/big"))
        eventually("the object counts no more", lambda: self.fits("whole", 11))
        self.assertEqual(self.keys(), ["whole"])

    def test_uploads_borrow_the_room_of_the_object_that_they_replace_only_once(self) -> None:
        tidewater("quota", "set", f"/{self.bucket}", "--bytes", "13MiB")
        self.put("d/big", bytes(12 * MIB))
        upload, other = self.begin("d/big"), self.begin("other")
        parts = [self.part(upload, 1, 5), self.part(upload, 2, 5)]
        for each in upload, other:
            with self.refused("QuotaExceeded"):
                self.part(each, 3, 3)
        self.assertEqual(self.used(), 12)
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual((self.used(), self.get("d/big")), (10, bytes(10 * MIB)))

    def test_sending_a_part_again_and_again_takes_no_more_room(self) -> None:
        tidewater("quota", "set", f"/{self.bucket}", "--bytes", "12MiB")
        upload = self.begin("k")
        eventually("the gateway has heard of the quota", lambda: self.part(upload, 1, 1) and self.used() > 0)
        for _ in range(4):
            self.part(upload, 1, 5)

    def test_several_keys_are_rewritten_at_once_in_the_room_of_one_version_each(self) -> None:
        def rewrite(key: str) -> None:
            for _ in range(5):
                upload = self.begin(key)
                self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [self.part(upload, 1, 2)]})

        tidewater("quota", "set", f"/{self.bucket}", "--bytes", "7MiB")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(rewrite, "abc"))
        self.assertEqual(self.used(), 6)
