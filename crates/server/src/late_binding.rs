//! Lets a warden bind the sockets of a child that is confined before its ports are free.
//!
//! Rule: the child closes its end of the channel before it reads anything that a stranger wrote. So
//! the warden binds only what the checked program has asked for.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use crate::shared_file;

const VARIABLE: &str = "SEPTET_LATE_BINDING";
/// An address is sent as text, padded to this length.
const ADDRESS_BYTES: usize = 64;

/// The child's end.
pub struct LateBinder(UnixStream);

impl LateBinder {
    /// Takes the channel that the parent made, if it made one. It works once.
    pub fn inherit() -> Option<Self> {
        shared_file::inherit_named(VARIABLE).map(Self)
    }

    /// Has `socket` bound to `address` later.
    pub fn ask(&self, socket: &impl AsFd, address: SocketAddr) -> io::Result<()> {
        let socket = File::from(socket.as_fd().try_clone_to_owned()?);
        shared_file::send(&self.0, format!("{address:ADDRESS_BYTES$}").as_bytes(), Some(&socket))
    }
}

/// The parent's end.
pub struct Unbound(UnixStream);

impl Unbound {
    /// The sockets that the child of `command` will send.
    pub fn of_child(command: &mut Command) -> io::Result<Self> {
        shared_file::named_channel_to(command, VARIABLE).map(Self)
    }

    /// Binds them all, and keeps none. Fails if the child has not closed its end.
    pub fn bind(self) -> io::Result<()> {
        self.0.set_nonblocking(true)?;
        loop {
            let mut text = [0; ADDRESS_BYTES];
            let socket = match shared_file::receive(&self.0, &mut text) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
                received => received?.ok_or(ErrorKind::InvalidData)?,
            };
            let address = String::from_utf8_lossy(&text).trim_end().parse::<SocketAddr>();
            rustix::net::bind(socket, &address.map_err(io::Error::other)?)?;
        }
    }
}
