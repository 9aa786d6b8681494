//! Gives a file or a folder the owner, group, mode and ACLs of the one that it is to replace.
//!
//! A mode alone is not enough: with an ACL, its group bits are the ACL's mask. See acl(5).

use rustix::{
    buffer::spare_capacity,
    fs::{XattrFlags, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};
use std::{
    collections::BTreeMap,
    fs::{File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

const ACCESS: &str = "system.posix_acl_access";
const DEFAULT: &str = "system.posix_acl_default";
/// `XATTR_SIZE_MAX`.
const MAX_ACL_BYTES: usize = 1 << 16;

/// The entries of an ACL, in the order that the kernel wants: the rights of each tag and id.
type Acl = BTreeMap<(u16, u32), u16>;
const OWNER: (u16, u32) = (0x01, !0);
const OWNING_GROUP: (u16, u32) = (0x04, !0);
const NAMED_GROUP: u16 = 0x08;
const MASK: (u16, u32) = (0x10, !0);
const OTHERS: (u16, u32) = (0x20, !0);
const VERSION: [u8; 4] = 2_u32.to_le_bytes();

/// Does nothing if `old` does not exist. Only root can give `new` to another user.
///
/// Rule: nobody else may read `new` who could not read `old`. It fails if that cannot be had.
pub fn inherit(new: &File, old: &Path) -> io::Result<()> {
    let about = match old.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        about => about?,
    };
    let (group, mode, mut acl) = (about.gid(), about.mode(), read(old, ACCESS)?);
    let _only_root = fchown(new, Some(about.uid()), None);
    let _only_members = fchown(new, None, Some(group));
    let [of_owner, of_group, of_others] = [6, 3, 0].map(|shift| (mode >> shift & 7) as u16);
    // The old group then keeps its rights by name, and the new one gets those of all others.
    if new.metadata()?.gid() != group && (of_group != of_others || !acl.is_empty()) {
        let rights = acl.insert(OWNING_GROUP, of_others).unwrap_or(of_group);
        *acl.entry((NAMED_GROUP, group)).or_default() |= rights;
        acl.extend([(OWNER, of_owner), (MASK, of_group), (OTHERS, of_others)]);
    }
    write(new, ACCESS, &acl)?;
    if about.is_dir() {
        write(new, DEFAULT, &read(old, DEFAULT)?)?;
    }
    // A file system without modes gives all its files the same one.
    if new.metadata()?.mode() == mode {
        return Ok(());
    }
    new.set_permissions(Permissions::from_mode(mode))
}

/// Empty if it has none.
fn read(path: &Path, name: &str) -> io::Result<Acl> {
    let mut bytes = Vec::with_capacity(MAX_ACL_BYTES);
    match getxattr(path, name, spare_capacity(&mut bytes)) {
        Err(Errno::NODATA | Errno::NOTSUP) => return Ok(Acl::new()),
        result => result?,
    };
    let entries = bytes.strip_prefix(&VERSION).ok_or(ErrorKind::InvalidData)?.as_chunks().0;
    let entry = |&[a, b, c, d, id @ ..]: &[u8; 8]| {
        ((u16::from_le_bytes([a, b]), u32::from_le_bytes(id)), u16::from_le_bytes([c, d]))
    };
    Ok(entries.iter().map(entry).collect())
}

/// An empty one removes what `file` may have from the default ACL of its folder.
fn write(file: &File, name: &str, acl: &Acl) -> io::Result<()> {
    let mut bytes = VERSION.to_vec();
    for ((tag, id), rights) in acl {
        bytes.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    let result = match acl.is_empty() {
        true => fremovexattr(file, name),
        false => fsetxattr(file, name, &bytes, XattrFlags::empty()),
    };
    match result {
        Err(Errno::NODATA | Errno::NOTSUP) if acl.is_empty() => Ok(()),
        result => result.map_err(|error| {
            io::Error::other(format!("the access of its group or its ACL cannot be kept: {error}"))
        }),
    }
}

/// For tests of whatever replaces a file.
#[cfg(any(test, feature = "testing"))]
pub mod testing {
    use super::*;

    /// Lets `user` read `path`, and closes it to its group. As the default, for all that is made in it.
    pub fn admit(path: &Path, user: u32, is_default: bool) {
        let acl = [(OWNER, 7), ((0x02, user), 5), (OWNING_GROUP, 0), (MASK, 5), (OTHERS, 0)];
        let name = if is_default { DEFAULT } else { ACCESS };
        write(&File::open(path).unwrap(), name, &acl.into()).unwrap();
    }

    /// All that decides who may use `path`.
    pub fn access_to(path: &Path) -> ([u32; 3], [Acl; 2]) {
        let about = path.metadata().unwrap();
        let acls = [ACCESS, DEFAULT].map(|name| read(path, name).unwrap());
        ([about.uid(), about.gid(), about.mode()], acls)
    }
}

#[cfg(test)]
mod tests {
    use super::{testing::*, *};
    use crate::files;
    use std::os::unix::fs::chown;

    #[test]
    fn a_group_that_the_user_cannot_give_keeps_its_rights_and_the_users_own_gains_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        files::write(&path, "old").unwrap();
        std::fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        // Only root can set this scene.
        if [folder.path(), &path].iter().any(|it| chown(it, Some(2001), Some(3000)).is_err()) {
            return;
        }
        chown(&path, None, Some(3001)).unwrap();
        let as_user = files::AsOwner::of(folder.path()).unwrap();
        files::write(&path, "new").unwrap();
        drop(as_user);
        let ([_, group, _], [acl, _]) = access_to(&path);
        let rights = [OWNING_GROUP, (NAMED_GROUP, 3001), MASK, OTHERS].map(|it| acl[&it]);
        assert_eq!((group, rights), (3000, [0, 4, 4, 0]));
    }

    #[test]
    fn a_users_file_keeps_its_access_and_a_secret_is_for_its_owner_alone() {
        let folder = tempfile::tempdir().unwrap();
        let [plain, shared] = ["plain", "shared"].map(|it| folder.path().join(it));
        [&plain, &shared].iter().for_each(|it| files::write(it, "old").unwrap());
        admit(&shared, 2001, false);
        let _only_root = chown(&shared, Some(2002), Some(3000));
        admit(folder.path(), 2003, true);
        for path in [&plain, &shared] {
            let before = access_to(path);
            files::write(path, "new").unwrap();
            assert_eq!(access_to(path), before);
            files::write_secret(path, b"secret").unwrap();
            assert_eq!(access_to(path).0[2] & 0o777, 0o600);
        }
    }
}
