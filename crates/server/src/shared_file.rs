//! The edge of the system for files that a warden opens and its replicas map: a channel on which
//! descriptors pass, leases, and locked mappings.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::atomic::AtomicU64;

use nix::errno::Errno;
use nix::libc;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

use crate::sys;

/// Names the descriptor of the child's end.
const VARIABLE: &str = "SEPTET_SEGMENTS";
/// The same for the channel to the archive of changes.
pub const ARCHIVE: &str = "SEPTET_ARCHIVE";
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

/// Makes a channel to the child of `command`.
pub fn channel_to(command: &mut Command) -> io::Result<UnixStream> {
    named_channel_to(command, VARIABLE)
}

/// The same, under the name of this `variable`.
pub fn named_channel_to(command: &mut Command, variable: &str) -> io::Result<UnixStream> {
    let (own, childs) = UnixStream::pair()?;
    command.env(variable, childs.as_raw_fd().to_string());
    sys::bequeath(command, vec![childs.into()]);
    Ok(own)
}

/// Takes the channel that the parent made, if it made one. It works once.
pub fn inherit_channel() -> Option<UnixStream> {
    inherit_named(VARIABLE)
}

/// The same, under the name of this `variable`.
pub fn inherit_named(variable: &str) -> Option<UnixStream> {
    sys::adopt(std::env::var(variable).ok()?.parse().ok()?).ok().map(UnixStream::from)
}

/// Sends a `message` that is not empty, and perhaps a file with it.
pub fn send(mut channel: &UnixStream, message: &[u8], file: Option<&File>) -> io::Result<()> {
    let (mut space, file) = ([MaybeUninit::uninit(); CONTROL_BYTES], file.map(File::as_fd));
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(file.as_slice()));
    let call = || sendmsg(channel, &[IoSlice::new(message)], &mut control, SendFlags::NOSIGNAL);
    let sent = rustix::io::retry_on_intr(call)?;
    channel.write_all(&message[sent..])
}

/// Fills `start` with the start of the next message, and gives the file that came with it.
pub fn receive(mut channel: &UnixStream, start: &mut [u8]) -> io::Result<Option<File>> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC;
    let call = || recvmsg(channel, &mut [IoSliceMut::new(start)], &mut control, flags);
    let received = rustix::io::retry_on_intr(call)?.bytes;
    channel.read_exact(&mut start[received..])?;
    Ok(control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next().map(File::from),
        _ => None,
    }))
}

/// Takes a read lease, which lasts for as long as `file` is open or mapped anywhere: see fcntl(2).
///
/// It fails if anyone has the file open for writing. Whoever opens it for writing later is kept
/// waiting, while the kernel ends the process `reader` with SIGIO.
pub fn lease(file: &File, reader: u32) -> io::Result<()> {
    for (command, value) in
        [(libc::F_SETOWN, reader.cast_signed()), (libc::F_SETLEASE, libc::F_RDLCK)]
    {
        // SAFETY: neither command reads or writes memory.
        Errno::result(unsafe { libc::fcntl(file.as_raw_fd(), command, value) })?;
    }
    Ok(())
}

/// Maps a `file` that this process has made without a name, and closes it.
pub fn map_unlinked(file: File) -> io::Result<memmap2::Mmap> {
    // SAFETY: with no name and no descriptor left, nobody can change it.
    unsafe { memmap2::Mmap::map(&file) }
}

/// Maps a `file` for good, as words that other processes see. It must be sealed against shrinking.
pub(crate) fn map_words(file: &File) -> io::Result<&'static [AtomicU64]> {
    let mapped = Box::leak(Box::new(memmap2::MmapRaw::map_raw(file)?));
    let count = mapped.len() / size_of::<AtomicU64>();
    // SAFETY: the mapping begins a page and is never undone. Atomics may change at any time, to any value.
    Ok(unsafe { std::slice::from_raw_parts(mapped.as_mut_ptr().cast(), count) })
}

/// A whole file, mapped for reading and locked, so that no page of it is read from the disk again.
pub struct LockedFile(&'static [u8]);

impl LockedFile {
    /// `file` has `length` bytes, and is under a [`lease`] for this process.
    pub fn map(file: &File, length: usize) -> io::Result<Self> {
        let (anywhere, fd) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel chooses a place that is not in use.
        let start =
            unsafe { libc::mmap(anywhere, length, libc::PROT_READ, libc::MAP_SHARED, fd, 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the bytes stay mapped until this is dropped, and no borrow outlasts it. The lease
        // ends this process before anyone can change them.
        let mapped = Self(unsafe { std::slice::from_raw_parts(start.cast(), length) });
        // SAFETY: neither call changes any memory. Huge pages are only faster, and may be refused.
        Errno::result(unsafe {
            libc::madvise(start, length, libc::MADV_HUGEPAGE);
            libc::mlock(start, length)
        })?;
        Ok(mapped)
    }
}

impl AsRef<[u8]> for LockedFile {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // SAFETY: this is the whole of a mapping of its own, of which nothing is borrowed any more.
        unsafe { libc::munmap(self.0.as_ptr().cast_mut().cast(), self.0.len()) };
    }
}
