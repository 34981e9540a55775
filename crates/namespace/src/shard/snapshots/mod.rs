//! A shard's share in snapshots. One shard has the [`catalog`] of their names, and the [`builds`] that
//! are under way. Every shard has [`parts`] of them, and lets its directories be read whole by `copying`.
//!
//! # Why a snapshot cannot lose a file
//!
//! 1. The catalog lists an attempt at a build, under a random id.
//! 2. Every shard begins a part of that id, and from then on prunes nothing that ends later.
//! 3. Only then is the instant chosen. A file that is listed at that instant is owned by a version that
//!    ends later, on whichever shard the file has been moved to. So nothing purges it meanwhile.
//! 4. The subtree is read at the instant, and each file is *held* at its home, which alone can purge it.
//! 5. The catalog notes that the attempt is complete, if it still lists it. Only once a shard has heard
//!    that, or that the attempt was given up, does it prune again.
//! 6. A shard releases its part only when the catalog has confirmed that it does not list the id.
//!
//! A shard that comes back from a backup may have lost its part. It purges nothing until the pass of
//! `reconcile` has ended, and that pass gives up all attempts and has the files of all snapshots held again.

pub mod builds;
pub mod catalog;
mod copying;
pub mod parts;

/// The keys of a table that pruning polls all begin with this, so that the cache holds them together.
const ONE_RUN: u64 = 0;
