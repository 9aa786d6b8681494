//! Connections that die without a word, as when all sites lose power.

use crate::{
    cluster,
    signing::SAVED,
    submit::{DEAD, always, listen, receive, reply, sign},
};
use futures::future::join_all;
use septet_client::{Client, DEFAULT_LIFETIME, Outcome};
use std::time::{Duration, Instant};
use tokio::{
    io::{AsyncWriteExt, copy, copy_bidirectional, sink},
    net::TcpStream,
    sync::watch,
};

/// Less than a client waits for a site that it takes to be alive.
const DEADLINE: Duration = Duration::from_secs(12);

/// Proxies that can be made to swallow all that their open connections carry, for good.
#[derive(Default)]
pub struct BlackHole(watch::Sender<()>);

impl BlackHole {
    /// Returns the port of a new proxy.
    pub async fn before(&self, port: u16) -> u16 {
        let ((listener, own_port), opens) = (listen().await, self.0.clone());
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let mut opened = opens.subscribe();
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
                    tokio::select! {
                        biased;
                        _ = opened.changed() => drop(far),
                        ended = copy_bidirectional(&mut near, &mut far) => return ended.map(drop),
                    }
                    copy(&mut near, &mut sink()).await.map(drop)
                });
            }
        });
        own_port
    }

    pub fn open(&self) {
        self.0.send_replace(());
    }
}

#[tokio::test]
async fn an_update_that_is_swallowed_at_all_sites_is_sent_again_on_new_connections() {
    let hole = &BlackHole::default();
    let site = |site| async move { hole.before(always(site, 4, SAVED).await).await };
    let client =
        Client::new(&cluster(join_all([site(1), site(2)]).await.into_iter().chain([DEAD; 2])));
    for _ in 0..2 {
        let began = Instant::now();
        let outcome = client.submit(&sign(DEFAULT_LIFETIME), began + DEADLINE).await;
        println!("the outcome took {:?}", began.elapsed());
        assert_eq!(outcome, Outcome::Saved { sites: vec![1, 2] });
        hole.open();
    }
}

#[tokio::test]
async fn a_site_that_is_slow_to_decide_and_shows_that_it_lives_keeps_its_connection() {
    let (listener, port) = listen().await;
    let client = Client::new(&cluster([port, always(2, 4, SAVED).await, DEAD, DEAD]));
    let update = sign(DEFAULT_LIFETIME);
    let slow_site = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        assert_eq!(receive(&mut stream).await.unwrap(), update.bytes());
        // These take longer than a dead connection is kept.
        for _ in 0..4 {
            let mut ping = receive(&mut stream).await.expect("it is still connected").to_vec();
            ping[2] |= 0x80;
            stream.write_all(&[&[0, ping.len() as u8], &ping[..]].concat()).await.unwrap();
        }
        stream.write_all(&reply(1, 4, update.bytes(), SAVED)).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(client.submit(&update, Instant::now() + DEADLINE), slow_site);
    assert_eq!(outcome, Outcome::Saved { sites: vec![1, 2] });
}
