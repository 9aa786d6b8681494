//! Plain TCP among the signers of a renewal, on their first peer ports.
//!
//! FROST needs neither secrecy nor authenticity from it: whoever tampers with a message makes a
//! signature fail its check, and the renewal stop.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;
use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::Duration,
};

const HELLO_TIMEOUT: Duration = Duration::from_secs(3);
/// The slowest signer's time for one batch.
const ROUND_TIMEOUT: Duration = Duration::from_secs(600);
const DIAL_AGAIN: Duration = Duration::from_millis(200);
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A link to each other signer.
pub struct Mesh {
    me: Site,
    links: BTreeMap<Site, TcpStream>,
}

impl Mesh {
    /// Waits for all `signers`, for as long as it takes. Each dials those with lower numbers.
    pub fn join(
        me: Site,
        listen: SocketAddr,
        signers: &BTreeMap<Site, SocketAddr>,
        proposal: [u8; 32],
    ) -> Result<Self> {
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let mut links = BTreeMap::new();
        let greet = |link: TcpStream, patience| -> Result<(Site, TcpStream)> {
            link.set_read_timeout(patience)?;
            link.set_write_timeout(Some(ROUND_TIMEOUT))?;
            link.set_nodelay(true)?;
            send(&link, &borsh::to_vec(&(proposal, me))?)?;
            let (theirs, site): ([u8; 32], Site) = receive(&link, 33)?;
            ensure!(theirs == proposal && signers.contains_key(&site), "it is no signer");
            link.set_read_timeout(Some(ROUND_TIMEOUT))?;
            Ok((site, link))
        };
        for (&site, address) in signers.range(..me) {
            while !links.contains_key(&site) {
                let link = TcpStream::connect_timeout(address, HELLO_TIMEOUT).map_err(Into::into);
                // It may be waiting for a lower one itself before it takes calls.
                match link.and_then(|link| greet(link, None)) {
                    Ok((found, link)) if found == site => drop(links.insert(site, link)),
                    _ => thread::sleep(DIAL_AGAIN),
                }
            }
        }
        while links.len() + 1 < signers.len() {
            let (link, _) = listener.accept().context("cannot take a connection")?;
            links.extend(greet(link, Some(HELLO_TIMEOUT)).ok().filter(|(site, _)| *site > me));
        }
        let mesh = Self { me, links };
        // A signer may have left since its greeting, or still be waiting for another.
        mesh.exchange(())?;
        Ok(mesh)
    }

    /// One round: gives what each signer says, this one included.
    pub fn exchange<T>(&self, own: T) -> Result<Vec<(Site, T)>>
    where
        T: BorshSerialize + BorshDeserialize,
    {
        let bytes = &borsh::to_vec(&own)?;
        thread::scope(|scope| {
            let mut said = vec![(self.me, own)];
            for link in self.links.values() {
                // A failure shows as one to receive.
                scope.spawn(move || send(link, bytes));
            }
            for (&site, link) in &self.links {
                let theirs = receive(link, MAX_MESSAGE_BYTES).with_context(|| {
                    format!("site {site} has stopped: run this again at every signer")
                })?;
                said.push((site, theirs));
            }
            Ok(said)
        })
    }
}

fn send(mut link: &TcpStream, bytes: &[u8]) -> Result<()> {
    Ok(link.write_all(&[&(bytes.len() as u32).to_be_bytes(), bytes].concat())?)
}

fn receive<T: BorshDeserialize>(mut link: &TcpStream, max_bytes: usize) -> Result<T> {
    let mut length = [0; 4];
    link.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= max_bytes, "a message of {length} bytes is too long");
    let mut bytes = vec![0; length];
    link.read_exact(&mut bytes)?;
    Ok(borsh::from_slice(&bytes)?)
}
