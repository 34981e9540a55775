"""Unusual requests get the answer that they are due."""

from support import MIB, Case, Gateway, new_key, send, tidewater


class Edges(Case):
    def test_a_list_of_etags_matches_by_any_of_them(self) -> None:
        listed = f'"0", {self.put("k")["ETag"]}, "1"'
        self.assertEqual(self.get("k", IfMatch=listed), b"x")
        with self.refused("304"):
            self.get("k", IfNoneMatch=listed)
        with self.refused("PreconditionFailed"):
            self.put("k", IfMatch='"0", "1"')
        self.put("k", IfMatch=listed)

    def test_metadata_may_be_many_short_items(self) -> None:
        metadata = {f"k{number}": "v" for number in range(90)}
        self.put("k", Metadata=metadata)
        self.assertEqual(self.s3.head_object(**self.at("k"))["Metadata"], metadata)

    def test_a_refusal_reaches_a_caller_who_first_sends_all_of_a_long_body(self) -> None:
        url = self.s3.generate_presigned_url("put_object", {"Bucket": "missing", "Key": "k"})
        self.assertEqual(send("PUT", url, bytes(30 * MIB))[0], 404)

    def test_a_document_in_broken_chunks_is_the_callers_fault(self) -> None:
        upload = {**self.at("k"), "UploadId": self.s3.create_multipart_upload(**self.at("k"))["UploadId"]}
        url = self.s3.generate_presigned_url("complete_multipart_upload", upload)
        chunked = {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
        self.assertEqual(send("POST", url, b"no chunk\r\n", chunked)[0], 400)

    def test_a_key_whose_file_was_out_of_the_way_of_its_revocation_has_ended(self) -> None:
        key = new_key("--user", "1000:100")
        path = f"/.s3/keys/{key['access_key']}"
        tidewater("mv", path, f"{path}.hidden")
        tidewater("s3", "key", "revoke", key["access_key"], code=1)
        tidewater("mv", f"{path}.hidden", path)
        with self.refused("InvalidAccessKeyId"):
            self.gateway.client(key).list_buckets()

    def test_a_file_in_the_place_of_its_directories_stops_no_gateway(self) -> None:
        tidewater("rm", "-r", "/.s3/uploads")
        tidewater("put", "-", "/.s3/uploads")
        Gateway().client(self.key).create_multipart_upload(**self.at("k"))
