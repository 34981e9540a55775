# The S3 gateway

polars, Delta Lake, Lance and Spark cannot use `tidewater://`, and all of them speak S3. [docs/using/s3.md](../docs/using/s3.md) says what the gateway does.
[shared-bytes.md](shared-bytes.md) is about how an upload is completed.

## Which s3s

We wanted 0.17, because 0.14.1 obeys an unsigned `x-amz-copy-source` on a presigned put. Every release from 0.15 declares Rust 1.96, and we build on 1.95.

| Option | Why not |
|---|---|
| `resolver.incompatible-rust-versions = "allow"` | Tried. It lets Cargo choose the version, and then Cargo refuses to build it |
| `--ignore-rust-version` | It has no setting in a file, so a plain `cargo build` would fail |
| a patched copy in the repository | 133,000 lines of somebody else's, and four more crates |
| a wrapper that misstates rustc's version | It defeats the check for every dependency |

So it is 0.14.1 behind checks of our own. We read the signature and routing code of 0.14.1, compared the parsers of both releases, and went through the
names of the tests that 0.17 has gained in those parts. That is not a comparison of every line.

| In 0.14.1 | Here |
|---|---|
| unsigned `x-amz-` headers are obeyed | `screen.rs` refuses them, and a request with two signatures, where the check could go by the wrong one |
| a header that is not UTF-8 is left out of the signature | refused |
| a version 2 signature in a header never expires | refused. In a URL it stays, since boto3 presigns so by default |
| version 2 leaves a repeated parameter unsigned | refused |
| a presigned URL can last for ever | a week, for version 4 |
| a posted form is read into memory before access is checked | forms are refused |
| each `aws-chunked` chunk is held whole | `chunks.rs` splits unsigned ones, and refuses signed ones over 16 MiB |
| a chunked body may end between two chunks, or without its trailer | the length and the checksum are checked before the save |
| newer checksum headers are ignored | refused |
| some requests without a body need a `Content-Length` | it is added |
| a date with a byte below `0` overflows a subtraction, before the signature is checked | refused. The fuzzer found it within a minute. It ended a development build, and a release build wraps harmlessly |
| version 2 signatures are not compared in constant time | still so, but every 403 leaves at a multiple of 20 ms after its request came. Comparing ourselves would copy the rules for what is signed, and refusing version 2 would break boto3's presigned URLs |
| a body with a signed hash needs a `Content-Length` | not mended: such a request gets 411 |

A panic ends the process, so the fuzz target `s3` also runs `s3s` as far as the check of the signature. After that one guard it ran 1.8 million inputs with no failure. When we move to Rust 1.96, take the newest release.
`chunks.rs` and most of `screen.rs` can then go, and the tests in `test_access.py` stay.

## Where keys are

A gateway must hold the secret itself to check a signature, and must keep nothing. So a key is a file with mode 600.

- **Trusting the file's owner** was the first idea. It proves the uid, but a user could name any groups, or leave out one that is denied.
- **A table in the registry** would need new calls, a stored format, and a way to hide secrets from other roles.
- **A record that the maker's credential signs** needs 50 lines. The gateway applies the servers' own `speaks_for` to it, and a key ends with its credential, so a credential for a day cannot make a key for ever.

Revoking first meant removing the file. But a user can restore what was theirs, so an empty file of the revoker's now keeps the name.
`/` is open to all by default, so a user may make `/.s3` first: root takes it over, and empties `uploads`.

## ETags

An ETag from the version's id would cost nothing, and a listing would have it. But rclone and others compare an ETag with their own MD5. So it is the MD5, in an extended
attribute, for one lookup per listed key and one core per upload. Attributes outlive a rewrite through a mount, so the attribute names its version. An `If-Match` that trusted a stale one would lose an update.

## Directories

Hiding empty directories makes a listing search without bound, and leaves buckets that look empty and cannot be deleted. Pruning every empty parent would remove a job's working
directory, or one that somebody had closed, which the next put would make again, open. So an empty directory is listed as `dir/`, and only those that a put implied are pruned, while their permissions are as they were made.

## Ceph's s3-tests

Of the 589 tests in `test_s3.py` that are not marked as failing on AWS, or as being about timed lifecycles, logging or cloud tiers, **188 pass**, 398 fail and 3 are skipped.
The first run passed 186. After it, creating one's own bucket again succeeds, and `GetObjectAttributes` is there. The gateway survived both runs, and `check` found nothing.

After each request had become [one conditional step](bugs/2007-a-confirmed-directory-object-is-pruned.md), the very same 188 passed as at f470ff93. Both runs used the suite's commit 5b39871, one region, a gateway with `--umask 077`, and a key of another uid for each of its users. At 7429db73, 188 passed again.

By their names, 348 of the failures are about what is not supported: ACLs, policies, versions, locks, encryption, tags, CORS, forms, lifecycles and anonymous access. Many of the other 50 use one of those to set up. The rest:

- `a` beside `a/b`, or bytes under `dir/`, which a tree cannot hold;
- reading one part by its number, the parts in `GetObjectAttributes`, and the quotes that `s3s` puts round the ETag there;
- `If-None-Match` with an ETag on a put, and a part that is named twice;
- request ids, and metadata that is not ASCII, which comes back encoded as RFC 2047 says.

## Under faults

`tests/audit/retries.py` races boto3's own retries through two gateways that are paused in turn. At f07cf1b2, 5 of its 64 rounds fitted no order, four of them only for a prefix that had no key. With the conditions at the shard, all did.

One run by the author, in two regions: four writers incremented a counter by `If-Match` and two uploaded in parts, while gateways were killed eight times and metadata nodes of the primary three times.
The counter ended at 170 after 170 acknowledged increments. Of 24 uploads the 20 that were acknowledged were listed, and no other. They read right in both regions after one disk had lost its large blocks, and `check --contents` then found nothing.

## Speed

One region with six storage nodes in memory, on a machine with a load of 115 to 185 on 32 cores, in the development build. So only the ratios mean anything. The S3 client is `curl` with presigned URLs, and
the library is `tidewater put`, `cat`, `put -r` and `get -r`. The runs alternated, and the bytes were compared afterwards.

| | Library | S3 | Ratio of medians |
|---|---|---|---|
| put of 512 MiB, MB/s | 265, 391, 310, 414, 383 | 222, 212, 200, 189, 221 | 55% |
| the same in 16 parts, 8 at a time | | 324, 265, 316, 341, 392 | 85% |
| get, MB/s | 614, 643, 831, 840, 852 | 714, 699, 668, 788, 695 | 84% |
| get of the object in parts | 429, 387, 506, 542, 485 | 719, 581, 676, 638, 707 | 139% |
| puts of 4 KiB a second | 2,667, 3,062, 2,890 | 1,204, 1,314, 1,669 | 45% |
| gets of 4 KiB a second | 2,926, 3,306, 4,515 | 3,300, 3,357, 5,554 | 102% |

A page of 1,000 keys took 45 to 67 ms. The gateway's memory peaked at 870 MB.

One put misses the goal of 80%. The likely bound is MD5, which cannot be spread over cores, and already has a thread to itself; we did not profile it. Clients send large files in parts by default.
Why small puts are at half is not known. Each also reads its key's file, but so does each get.

## A trial as users

Somebody who had not written it used boto3 and rclone on two regions, with three users' own keys.

These held: 25 odd keys (spaces, `+`, `%`, both forms of an accent, 255 bytes, 100 levels) through put, get, copy, presigned URLs, both listings in pages of two, and batch deletes. Empty objects and an empty upload.
A 21 MiB object in parts, read from the other region after its parts and the retention period were gone, and after `check --contents`. A stranger could not get, copy, list, overwrite or delete what the modes deny, reach it by a link,
add to another's upload, read or revoke another's key, or restore a revoked one.

These did not: [copies in parts, and conditional ones, were public](bugs/1372-a-copy-of-a-private-object-is-public.md), and [a carriage return was listed as a line feed](bugs/1373-a-listing-names-another-key.md).
The manual also said that a copy is open to no more users than its source. But a copy of mode 640 gets the copier's group, as with `cp`, so we changed the sentence.
Left as they are: a delete of a symbolic link's name removes the link, though it is no object, and anybody can see from `history` when a key was made.
