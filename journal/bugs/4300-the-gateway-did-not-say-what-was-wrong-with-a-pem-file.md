# 4300: the gateway did not say what was wrong with a PEM file

**Found by** a trial of eleven forms of certificate and key, as part of 4015.

**Showed.** A certificate with a byte-order mark, an indented one and one in DER got "peer sent no certificates". An encrypted key and swapped files got "no items found".

**Cause.** The parser passes over every line that does not begin a section which it knows, so all of these look like an empty file.

**Fix.** `crates/s3/src/tls.rs` strips byte-order marks and indentation. For DER, UTF-16, an encrypted key, swapped files and a key of another certificate it names the file and the cause.

**Options that lost.** To read DER, or to ask for a password, would be features. The message gives the `openssl` command that converts the file.

**Test.** `files_load_or_the_error_names_the_file_and_the_cause`.
