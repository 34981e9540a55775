//! Permission bits for a file that had an access control list (ACL), which Tidewater does not store.
//!
//! The bits that `stat` shows are not enough. With a POSIX ACL the group's bits are its mask, which can be
//! more than the group has, and any ACL may hold back from one user what the bits give to all.

const OWNER_ONLY: u16 = !0o077;

/// What is left of `mode` without the extended attribute `name`, if that is an ACL that says more than the
/// bits do. Nobody gains a right. An ACL that cannot be understood leaves only the owner's.
pub fn narrowed(mode: u16, name: &[u8], value: &[u8]) -> Option<u16> {
    let is_acl = (name.starts_with(b"system.") || name.starts_with(b"security."))
        && name.windows(3).any(|letters| letters.eq_ignore_ascii_case(b"acl"));
    let allowed = match name {
        b"system.posix_acl_access" => posix(value),
        b"system.posix_acl_default" => return None,
        b"system.nfs4_acl" => match nfs4(value) {
            Some(None) => return None,
            understood => understood.flatten(),
        },
        _ if is_acl => None,
        _ => return None,
    };
    Some(mode & (OWNER_ONLY | allowed.unwrap_or(0)))
}

/// The bits that the group and others may keep. See acl(5).
fn posix(value: &[u8]) -> Option<u16> {
    const NAMED_USER: u16 = 0x02;
    const OWNING_GROUP: u16 = 0x04;
    const NAMED_GROUP: u16 = 0x08;
    const MASK: u16 = 0x10;
    let (entries, []) = value.strip_prefix(&2u32.to_le_bytes())?.as_chunks::<8>() else {
        return None;
    };
    let with = |tag: u16| {
        let tagged = entries.iter().filter(move |entry| entry[..2] == tag.to_le_bytes());
        tagged.map(|entry| u16::from(entry[2]) & 0o7)
    };
    let mask = with(MASK).next().unwrap_or(0o7);
    let least = |tag| with(tag).fold(0o7, |least, bits| least & bits & mask);
    // A named user may be in the owning group or not. A member of two groups has the rights of either.
    let (group, others) = (least(OWNING_GROUP), least(NAMED_GROUP));
    Some((group & least(NAMED_USER)) << 3 | others & least(NAMED_USER))
}

/// The attribute that holds an ACL of RFC 7530, section 6.2.1. A server shows one for every file.
pub const NFS4: &str = "system.nfs4_acl";

/// One entry of such an ACL.
struct Ace<'a> {
    kind: u32,
    /// Whether it is only handed on to new entries.
    is_inherit_only: bool,
    rights: u32,
    who: &'a [u8],
    encoded: &'a [u8],
}

impl Ace<'_> {
    fn all(mut value: &[u8]) -> Option<Vec<Ace<'_>>> {
        const INHERIT_ONLY: u32 = 0x8;
        fn word(value: &mut &[u8]) -> Option<u32> {
            Some(u32::from_be_bytes(value.split_off(..4)?.try_into().ok()?))
        }
        let mut all = Vec::new();
        for _ in 0..word(&mut value)? {
            let start = value;
            let [kind, flags, rights, len] = [(); 4].map(|()| word(&mut value));
            let (kind, flags, rights, len) = (kind?, flags?, rights?, len? as usize);
            let who = &value.split_off(..len.next_multiple_of(4))?[..len];
            let encoded = &start[..start.len() - value.len()];
            all.push(Ace {
                kind,
                is_inherit_only: flags & INHERIT_ONLY != 0,
                rights,
                who,
                encoded,
            });
        }
        Some(all)
    }

    fn is_named(&self) -> bool {
        !matches!(self.who, b"OWNER@" | b"GROUP@" | b"EVERYONE@")
    }
}

/// The bits that the group and others may keep without such an ACL, or `Some(None)` if it names nobody.
fn nfs4(value: &[u8]) -> Option<Option<u16>> {
    const ALLOW: u32 = 0;
    const DENY: u32 = 1;
    /// The rights to read, write and run, beside their permission bits.
    const RIGHTS: [(u32, u16); 3] = [(0x1, 0o4), (0x2, 0o2), (0x20, 0o1)];
    let (all, mut group, mut others, mut denied) = (Ace::all(value)?, 0, 0, 0);
    for ace in all.iter().filter(|it| !it.is_inherit_only) {
        let bits: u16 = RIGHTS.iter().filter(|it| ace.rights & it.0 != 0).map(|it| it.1).sum();
        match (ace.kind, ace.who) {
            (ALLOW, b"GROUP@") => group |= bits,
            (ALLOW, b"EVERYONE@") => others |= bits,
            (DENY, _) if ace.is_named() => denied |= bits,
            _ => {}
        }
    }
    let names_somebody = all.iter().any(Ace::is_named);
    Some(names_somebody.then_some(((group | others) & !denied) << 3 | others & !denied))
}

/// Such an ACL without what it says of named users and groups, if it says anything. One that cannot be understood becomes empty.
pub fn nfs4_without_names(value: &[u8]) -> Option<Vec<u8>> {
    let Some(mut all) = Ace::all(value) else { return Some(0u32.to_be_bytes().into()) };
    let named = all.extract_if(.., |it| it.is_named() && !it.is_inherit_only).count();
    let count = (all.len() as u32).to_be_bytes();
    let parts = [&count[..]].into_iter().chain(all.iter().map(|it| it.encoded));
    (named > 0).then(|| parts.flatten().copied().collect())
}

#[cfg(test)]
mod tests {
    use super::narrowed;

    #[test]
    fn nobody_gains_by_the_loss_of_a_posix_acl() {
        let check = |mode, entries: &[(u8, u8)], expected| {
            let entries = entries.iter().flat_map(|&(tag, bits)| [tag, 0, bits, 0, 9, 0, 0, 0]);
            let value: Vec<u8> = [2, 0, 0, 0].into_iter().chain(entries).collect();
            assert_eq!(narrowed(mode, b"system.posix_acl_access", &value), Some(expected));
        };
        let (owner, user, own_group, group, mask, others) = (1, 2, 4, 8, 0x10, 0x20);
        // The group's bits show only the mask.
        check(0o660, &[(owner, 6), (user, 6), (own_group, 0), (mask, 6), (others, 0)], 0o600);
        // One user is shut out of a public file, and then one group.
        check(0o644, &[(owner, 6), (user, 0), (own_group, 4), (mask, 4), (others, 4)], 0o600);
        check(0o644, &[(owner, 6), (own_group, 4), (group, 0), (mask, 4), (others, 4)], 0o640);
        // The mask shuts a named user out.
        check(0o604, &[(owner, 6), (user, 4), (own_group, 4), (mask, 0), (others, 4)], 0o600);
        // It only gave more.
        check(0o2775, &[(owner, 7), (user, 7), (own_group, 5), (mask, 7), (others, 5)], 0o2755);
    }

    #[test]
    fn nor_by_that_of_an_nfs4_acl() {
        let check = |mode, entries: &[(u32, u32, &str)], expected| {
            let mut value = (entries.len() as u32).to_be_bytes().to_vec();
            for &(kind, rights, who) in entries {
                value.extend([kind, 0, rights, who.len() as u32].map(u32::to_be_bytes).concat());
                value.extend(who.bytes());
                value.resize(value.len().next_multiple_of(4), 0);
            }
            assert_eq!(narrowed(mode, b"system.nfs4_acl", &value), expected);
            value.pop();
            assert_eq!(narrowed(mode, b"system.nfs4_acl", &value), Some(mode & 0o700));
        };
        check(0o644, &[(0, 3, "OWNER@"), (0, 1, "GROUP@"), (0, 1, "EVERYONE@")], None);
        check(0o644, &[(1, 1, "eve@firm"), (0, 3, "OWNER@"), (0, 1, "EVERYONE@")], Some(0o600));
        check(0o660, &[(0, 3, "OWNER@"), (0, 3, "bob@firm"), (0, 1, "GROUP@")], Some(0o640));
    }

    #[test]
    fn an_unknown_acl_leaves_only_the_owner() {
        assert_eq!(narrowed(0o755, b"security.NTACL", b"?"), Some(0o700));
        assert_eq!(narrowed(0o755, b"system.posix_acl_access", b"?"), Some(0o700));
        assert_eq!(narrowed(0o755, b"user.miracle", b"?"), None);
    }
}
