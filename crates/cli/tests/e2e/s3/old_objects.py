"""The first and the last step of a test in `old_release.rs`."""

from itertools import product

from support import Case

NAMES = list(product([10, 5000], ["link", "copy", "rewritten", "appended"]))


class Before(Case):
    def test_objects_are_put(self) -> None:
        self.s3.create_bucket(Bucket="old")
        for size, how in NAMES:
            self.s3.put_object(Bucket="old", Key=f"{size}/{how}", Body=bytes(size), Metadata={"run": "7"})
        self.assertEqual(self.s3.list_objects_v2(Bucket="old")["KeyCount"], len(NAMES))


class After(Case):
    def test_only_unchanged_bytes_have_the_metadata(self) -> None:
        for size, how in NAMES:
            metadata = self.s3.head_object(Bucket="old", Key=f"{size}/{how}")["Metadata"]
            self.assertEqual(metadata, {"run": "7"} if how in ("link", "copy") else {}, (size, how))
