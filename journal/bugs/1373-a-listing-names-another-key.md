# A listing names another key

A trial with rclone found it. It listed a key with a carriage return, as macOS puts in `Icon\r`, and then got 404 for it. `s3s` writes that byte bare, and XML parsers read it as a line feed.
boto3 never showed it, since it asks for percent-encoded keys. Now the gateway writes `&#13;`.

The test is `test_a_carriage_return_is_listed_as_itself_without_url_encoding` in `crates/cli/tests/e2e/s3/test_objects.py`.
