//! What a write takes besides its arguments.
//!
//! A [`Client`] has no options, so none can reach a write that it was not meant for. [`Client::with`] pairs the two.

use std::sync::Arc;

use tidewater_protocol::FileId;
use tidewater_protocol::quota::Sources;
use tidewater_protocol::successors::Original;
use tidewater_protocol::write::{Bulk, Receipt};

use crate::mutate::Recorder;
use crate::path::Path;
use crate::walk::Walk;
use crate::{Client, Guard, Hop, Premise, Result};

/// What a write depends on, and what it is marked with. The default is nothing.
#[derive(Clone, Default)]
pub struct WriteOptions {
    /// How the caller has come to the directories that it names by id. Unless these still lead there, through the same
    /// links, the write says [`Outdated`](crate::FsError::Outdated), and the client then shows what the primary has.
    pub hops: Option<Arc<[Hop]>>,
    /// The write says [`Outdated`](crate::FsError::Outdated) if one of these may not hold, and the caller then reads again.
    pub premises: Vec<Premise>,
    /// The write says [`LeaseLost`](crate::FsError::LeaseLost) if any of these leases has gone to another.
    pub guards: Vec<Guard>,
    /// Who is shown each request before it is sent, so that its outcome can be [asked for](Client::resend) later.
    pub recorder: Option<Recorder>,
    /// Whether a removal is meant to empty its directory. A restore of that goes by it.
    pub bulk: Option<Bulk>,
    /// The caller's name for its call, which a retry can [find](Client::find_receipt) if the write has changed anything.
    pub receipt: Option<Receipt>,
    /// What a restore writes a copy of.
    pub copy_of: Option<Box<Original>>,
    /// The versions that the restore reads from. None of them gives way to a save of its copy.
    pub sources: Option<Arc<Sources>>,
    /// The redacted id of a stream that the caller is writing, and may therefore move or link.
    pub own_stream: Option<FileId>,
}

pub(crate) static NO_OPTIONS: WriteOptions = WriteOptions {
    hops: None,
    premises: Vec::new(),
    guards: Vec::new(),
    recorder: None,
    bulk: None,
    receipt: None,
    copy_of: None,
    sources: None,
    own_stream: None,
};

impl WriteOptions {
    /// Only [premises](WriteOptions::premises).
    pub fn provided(premises: impl IntoIterator<Item = Premise>) -> WriteOptions {
        WriteOptions { premises: Vec::from_iter(premises), ..WriteOptions::default() }
    }

    /// Only [guards](WriteOptions::guards).
    pub fn guarded_by(guards: Vec<Guard>) -> WriteOptions {
        WriteOptions { guards, ..WriteOptions::default() }
    }

    /// Only a [recorder](WriteOptions::recorder).
    pub fn recording(recorder: Recorder) -> WriteOptions {
        WriteOptions { recorder: Some(recorder), ..WriteOptions::default() }
    }

    /// Only the mark of a [bulk](WriteOptions::bulk) removal.
    pub fn in_bulk(bulk: Option<Bulk>) -> WriteOptions {
        WriteOptions { bulk, ..WriteOptions::default() }
    }
}

/// Makes the writes that [`Client`] has under the same names, each with these options. It cannot read.
#[derive(Clone)]
pub struct Writing<'a> {
    /// Who writes.
    pub client: &'a Client,
    /// With what.
    pub options: WriteOptions,
}

impl Client {
    /// For writes that take `options`.
    pub fn with(&self, options: WriteOptions) -> Writing<'_> {
        Writing { client: self, options }
    }

    pub(crate) fn plain(&self) -> Writing<'_> {
        self.with(WriteOptions::default())
    }
}

impl Writing<'_> {
    /// Has it rely on the way that its caller has walked. See [`WriteOptions::hops`].
    pub fn after_hops(mut self, hops: &Arc<[Hop]>) -> Self {
        self.options.hops = (!hops.is_empty()).then(|| hops.clone());
        self
    }

    /// See [`WriteOptions::own_stream`].
    pub fn with_own_stream(mut self, id: Option<FileId>) -> Self {
        self.options.own_stream = id;
        self
    }

    /// Marks its removals. See [`WriteOptions::bulk`].
    pub fn in_bulk(mut self, bulk: Option<Bulk>) -> Self {
        self.options.bulk = bulk;
        self
    }

    pub(crate) fn walk_to_write<'a>(&'a self, path: &'a Path) -> Result<Walk<'a>> {
        let mut walk = self.client.walk_to_write(path)?;
        walk.options = &self.options;
        Ok(walk)
    }
}
