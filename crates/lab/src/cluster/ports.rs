//! Blocks of ports that no other cluster on this machine uses.

use anyhow::{Context, Result};
use std::{fs::File, net::Ipv4Addr};
use tokio::net::TcpSocket;

const BLOCK: u16 = 100;
/// Below the ports that the kernel hands out by itself, which start at 32768.
const FIRST: u16 = 10_000;
const BLOCKS: u16 = 220;

/// Some hundred ports. No other `Ports`, in any process, has them until this one is dropped.
pub struct Ports {
    first: u16,
    _locks: Vec<File>,
}

impl Ports {
    /// Finds a block that is neither reserved nor in use.
    pub fn reserve() -> Result<Self> {
        Self::reserve_with(0)
    }

    /// The same, with so many `more` ports behind it.
    pub fn reserve_with(more: u16) -> Result<Self> {
        let reserve = |first: u16| {
            let blocks = (first..first.checked_add(BLOCK + more)?).step_by(BLOCK.into());
            Some(Self { first, _locks: blocks.map(Self::try_reserve).collect::<Option<_>>()? })
        };
        let start = rand::random_range(0..BLOCKS);
        let mut firsts = (0..BLOCKS).map(|i| FIRST + (start + i) % BLOCKS * BLOCK);
        firsts.find_map(reserve).context("no block of 100 ports is free: stop a cluster")
    }

    fn try_reserve(first: u16) -> Option<File> {
        // Ports belong to the machine, so this does not follow TMPDIR.
        let path = format!("/tmp/septet-ports-{first}.lock");
        let lock = File::open(&path).or_else(|_| File::create(&path)).ok()?;
        lock.try_lock().ok()?;
        (first..first + BLOCK).all(is_free).then_some(lock)
    }

    /// The lowest port of the block.
    pub fn first(&self) -> u16 {
        self.first
    }
}

/// The probe must not take the port, since a child that another thread is starting holds a copy of
/// it for a moment. A TCP socket that does not listen takes nothing, and DNS servers all use TCP.
/// It covers all addresses, since delay proxies listen on others than their sites.
fn is_free(port: u16) -> bool {
    let bind = |socket: TcpSocket| {
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::UNSPECIFIED, port).into())
    };
    TcpSocket::new_v4().and_then(bind).is_ok()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_port_is_not_free_while_a_delay_proxy_has_it() {
        let proxy = std::net::TcpListener::bind("127.0.1.1:0").unwrap();
        assert!(!super::is_free(proxy.local_addr().unwrap().port()));
    }
}
