//! Tokens for the ids that can be guessed.
//!
//! Releases 0.1 and 0.2 showed a plain hash of a file's id, as its inode number, to whoever could list the file. So to know
//! such an id proves nothing. A metadata node gives a user a token with each old id that the user may open, and demands it
//! back before it shows a layout or extents, or lets a new file share the record.

use serde::{Deserialize, Serialize};

use crate::block::hash;
use crate::{FileId, call};

/// A message authentication code of one id, of 56 bits, and a byte that hints at its key. No row or log holds one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdToken(pub u64);

impl IdToken {
    /// What a newer id has, and any id that a host or a node is shown.
    pub const NONE: IdToken = IdToken(0);
}

/// A secret of the metadata nodes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey(pub [u64; 2]);

impl TokenKey {
    /// Never zero, so no token is [`IdToken::NONE`].
    fn hint(self) -> u8 {
        (self.0[0] as u8).max(1)
    }

    /// The token for `id`. All inputs of the hash have one length, so none extends another.
    pub fn token(self, id: FileId) -> IdToken {
        let key = self.0.map(u64::to_le_bytes);
        let code = hash(&[key.as_flattened(), &id.0].concat());
        IdToken(code << 8 | u64::from(self.hint()))
    }

    /// Whether this key has made `token`, for `id`.
    pub fn has_made(self, token: IdToken, id: FileId) -> bool {
        token.0 as u8 == self.hint() && self.token(id) == token
    }
}

impl std::fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("TokenKey")
    }
}

/// Tells a metadata node all the keys that another knows. The reply has all that it knows itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeTokenKeys(pub Vec<TokenKey>);
call!(ExchangeTokenKeys => Vec<TokenKey>);
