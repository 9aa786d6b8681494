//! Asks a site's DNS port what it serves. A firewall closes its other ports to the survivors.

use domain::base::{Message, iana::Class, opt::ExtendedError};
use septet_follower::sync::seal_watch::{seal_in, seal_query};
use septet_zone::{Name, Seal};
use std::{net::SocketAddr, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// For all that one site is asked.
const TIMEOUT: Duration = Duration::from_secs(5);

/// What a site serves to anyone. None of it has been verified.
pub struct Served {
    pub seal: Seal,
    /// The answer was not marked, so the site says that it has a quorum's lease.
    pub is_vouched: bool,
}

/// What each of these DNS ports serves.
pub fn ask(origin: &Name, ports: &[SocketAddr]) -> std::io::Result<Vec<Option<Served>>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let start = |&port| {
        let origin = origin.clone();
        runtime.spawn(async move { tokio::time::timeout(TIMEOUT, ask_one(&origin, port)).await })
    };
    let tasks = Vec::from_iter(ports.iter().map(start));
    Ok(tasks.into_iter().map(|task| runtime.block_on(task).ok()?.ok()?).collect())
}

/// After a rollover the seal is only in class CH.
async fn ask_one(origin: &Name, port: SocketAddr) -> Option<Served> {
    for class in [Class::IN, Class::CH] {
        let mut stream = TcpStream::connect(port).await.ok()?;
        stream.write_all(&seal_query(origin, class)?).await.ok()?;
        let mut reply = vec![0; stream.read_u16().await.ok()?.into()];
        stream.read_exact(&mut reply).await.ok()?;
        let reply = Message::from_octets(&reply[..]).ok()?;
        if let Some(seal) = seal_in(&reply)? {
            let mark = reply.opt().and_then(|it| it.opt().first::<ExtendedError<&[u8]>>());
            return Some(Served { seal, is_vouched: mark.is_none() });
        }
    }
    None
}
