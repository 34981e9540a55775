//! Where a draft's bytes are kept: a local file without a name, which vanishes with the mount.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::Env;

/// Copying fewer bytes than this takes less time than handing the work to another thread.
const BRIEF_BYTES: usize = 64 << 10;

pub struct Spool {
    env: Env,
    file: Arc<File>,
}

impl Spool {
    pub fn new(env: &Env, directory: &Path) -> io::Result<Spool> {
        Ok(Spool { env: env.clone(), file: Arc::new(tempfile::tempfile_in(directory)?) })
    }

    pub async fn write(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.run(bytes.len(), move |file| file.write_all_at(&bytes, offset)).await
    }

    /// Reads exactly `len` bytes.
    pub async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len];
        self.run(len, move |file| file.read_exact_at(&mut bytes, offset).map(|()| bytes.into()))
            .await
    }

    pub async fn resize(&self, size: u64) -> io::Result<()> {
        self.run(usize::MAX, move |file| file.set_len(size)).await
    }

    async fn run<T: Send + 'static>(
        &self,
        len: usize,
        work: impl FnOnce(&File) -> T + Send + 'static,
    ) -> T {
        if len <= BRIEF_BYTES {
            return work(&self.file);
        }
        let file = self.file.clone();
        self.env.blocking(move || work(&file)).await
    }
}
