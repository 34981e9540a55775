//! What a writer draws for a new file.

use tidewater_protocol::block::WriteKey;
use tidewater_protocol::codec::Since;
use tidewater_protocol::{FileId, Inode, InodeNumber, InodeSalt, ShardId, Time};

use crate::Client;

/// Gives a new file its ids and its inode number, however often it is begun.
#[derive(Debug, Clone, Copy)]
pub struct FileSecret {
    /// The proof that an id is the writer's own.
    pub key: WriteKey,
    /// What goes into its inode number. Files of release 0.2.0 have none.
    pub salt: Option<InodeSalt>,
}

impl FileSecret {
    /// The inode number that the file will have.
    pub fn inode(self) -> InodeNumber {
        Inode::salted(FileId::new(ShardId(0), Time::ZERO, self.key.id_part()), self.salt).number()
    }
}

impl Client {
    /// Draws the key of a new file.
    pub fn new_key(&self) -> WriteKey {
        WriteKey([self.env().random(), self.env().random()])
    }

    /// Draws the secret of a new file.
    pub fn new_secret(&self) -> FileSecret {
        self.secret_with(self.new_key())
    }

    /// The secret of a new file that has this `key`.
    pub fn secret_with(&self, key: WriteKey) -> FileSecret {
        FileSecret { key, salt: Some(Since::in_base(key.salt())) }
    }
}

#[test]
fn a_secret_foretells_the_inode_number_whatever_the_home_and_the_birth() {
    use tidewater_protocol::format::Level;

    let key = WriteKey([7, 11]);
    let id = FileId::new(ShardId(3), Time::ZERO + std::time::Duration::from_secs(9), key.id_part());
    for level in [Level::FIRST, Level::NEWEST] {
        let salt = Since::new(level, key.salt()).ok();
        assert_eq!(FileSecret { key, salt }.inode(), Inode::salted(id, salt).number());
    }
    assert_eq!(FileSecret { key, salt: None }.inode(), InodeNumber::of(id.redacted()));
}
