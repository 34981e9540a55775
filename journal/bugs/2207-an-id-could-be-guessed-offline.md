# 2207: among 2 billion files, 2^33 hashes opened one that the user may not read

**Found by.** The review of f470ff93, in what security.md admitted.

**Showed.** By arithmetic, and by a test that one hash tries a guess against every file. Nobody ran the 2^33.

**Cause.** To know a file's id is to be allowed to read it, and an id has 64 random bits. A plain hash of those was public three times over: as the veiled id, as the inode number, and within the opaque ETag of an S3 listing.

**Fix.** Take away what confirms a guess. A writer sends a *salt*, a second hash of its 128-bit key. The shard puts it into the new file's inode, stores that inode as it does for a rewritten file, and forgets the salt. A user who may neither read nor write the file gets 20 bits of the veiled id, and the inode number's bits for the rest. So does the ETag. Versions still differ, and 2^44 ids fit, each of which costs a call to try. Clients of 0.2.0 already honour a stored inode, and take a veiled id as opaque.

**Options that lost.** None was built.

| Option | Why not |
|---|---|
| Ids of 128 random bits | They name every block on every disk |
| Hash the id's birth and home too | One second of one shard can hold 10,000 files, which leaves 2^51 hashes. And clients of 0.2.0 work the veil out themselves, for their conditional saves |
| A veil under a key of the cluster | Likewise, and every reader would need the key to work out an inode number |
| Demand more than the id for a layout | A joined file's tail and key follow from its id too, and old clients have nothing more to show |

**Cost.** 17 or 18 bytes in each new file's entry, and 8 in each line of a listing. It needs `finalize`. Two versions of one length look alike once in a million times, to a user who can read and write neither.

**What is left** is 2850: a file that was first saved without a salt keeps its inode number, and whoever has listed it has that number already. No fix can take it back. A rewrite gives the bytes a new id.

**Test.** `wrong_guesses_fit_a_masked_id_as_well_as_the_true_one`, and in `attacks/user.rs` the assertions that nothing which a user is told would confirm a guess. They replace a test that demanded the second option above.
