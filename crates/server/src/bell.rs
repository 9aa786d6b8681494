//! Wakes threads that sleep in `poll`.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

/// It is readable from when it is rung until it is silenced.
pub struct Bell {
    rung: UnixStream,
    heard: UnixStream,
}

impl Bell {
    pub fn new() -> io::Result<Bell> {
        let (rung, heard) = UnixStream::pair()?;
        rung.set_nonblocking(true)?;
        heard.set_nonblocking(true)?;
        Ok(Bell { rung, heard })
    }

    pub fn ring(&self) {
        let _is_ringing_already = (&self.rung).write(&[0]);
    }

    pub fn silence(&self) {
        let _another_thread_was_first = (&self.heard).read(&mut [0; 64]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.heard.as_fd()
    }
}
