# Attributes that are bound to the contents

**Problem.** An S3 object's metadata is in extended attributes, which outlive a write through a mount. So the shard ends their validity when it saves other bytes. That rule named S3 in `namespace`, which should know no gateway.

**Choice.** `Xattrs` has the idea of a *binding*: one attribute that names the bytes and the attributes that came with them. The shard's rule uses only `binding`, `end_binding` and `with_bound_of`, and does exactly what it did, so old logs replay alike.
Which names are bound is a constant of the protocol, since stored files and old log entries depend on it.

**Option that lost.** A binding that any program could declare, with its own list of attributes. The shard would then need both rules for ever. It is also easy to get wrong: `cp -a`, `rsync -X` and `import` set attributes one at a time,
before or after the bytes and in any order, and a binding that names more or less than its own attributes at one of those moments loses metadata. Nothing but S3 asks for it.

The gateway, not the shard, checks that a copied binding fits the bytes: see [3610](bugs/3610-an-empty-copy-lends-its-metadata-to-other-bytes.md).
