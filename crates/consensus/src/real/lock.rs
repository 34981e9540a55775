//! Keeps a second process out of a data directory.

use std::fs::{File, TryLockError};
use std::path::Path;

use super::{OpenError, at};

pub struct Lock(File);

impl Lock {
    pub fn take(directory: &Path) -> Result<Lock, OpenError> {
        let path = directory.join("lock");
        let file = File::create(&path).map_err(at(&path))?;
        match file.try_lock() {
            Ok(()) => Ok(Lock(file)),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse(directory.to_owned())),
            Err(TryLockError::Error(error)) => Err(at(&path)(error)),
        }
    }
}

impl Drop for Lock {
    /// Closing is not enough while a child that is being started has a copy of the descriptor.
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}
