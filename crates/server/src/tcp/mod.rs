//! DNS over TCP (RFC 7766) and TLS. [`Listener`] shares the port among its clients.

mod bequest;
mod connection;
mod opening;
mod output;
mod reactor;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;

pub use self::reactor::Reactor;
use crate::front::Front;
use crate::hatch::Caller;
use crate::intake::Loans;
use crate::room::Seats;
use crate::rush::Rush;
use crate::settings::Networks;
use crate::stop::Phase;
use crate::tls::ServerKey;
use crate::{Edge, Exposed, HandBack, Limits, Listener, Updates};

/// How long a server that is stopping waits for a message that a client has begun.
const STOPPING_IDLE: Duration = Duration::from_millis(200);

/// What all connections share.
pub struct Service {
    pub exposed: Exposed,
    pub front: Arc<Front>,
    pub updates: Arc<dyn Updates>,
    pub seats: Seats,
    pub rush: Rush,
    pub loans: Loans,
    pub output_loans: Loans,
    pub traffic: Arc<reactor::Traffic>,
    pub edge: Option<Arc<dyn Edge>>,
    pub tls: ServerKey,
    pub phase: watch::Receiver<Phase>,
    /// Once this is set, an update that would get SERVFAIL may be handed back.
    pub leaves_updates_to_heir: Arc<AtomicBool>,
    pub hand_back: Option<HandBack>,
    pub limits: Limits,
    pub listed: Networks,
}

impl Service {
    /// How long a connection may be idle.
    fn patience(&self, phase: Phase) -> Duration {
        match phase {
            Phase::Serving => self.limits.tcp_idle,
            _ => STOPPING_IDLE,
        }
    }
}

/// Ends when the server is stopping and no connection is left.
pub async fn run(mut listener: Listener, service: Service) {
    let (mut phase, service) = (service.phase.clone(), Arc::new(service));
    let admit = |listener: &mut Listener, caller: Caller<TcpStream>, client: IpAddr| {
        if service.front.is_hidden_from(client, septet_zone::answer::Transport::Tcp) {
            return;
        }
        let (client, service) = (client.to_canonical(), service.clone());
        listener.spawn(client, service.listed.contains(client), |slot| async move {
            let _clients_business = opening::serve(caller, client, &service, &slot).await;
        });
    };
    loop {
        tokio::select! {
            biased;
            _ = phase.changed() => break,
            (caller, from) = listener.accept_caller() => admit(&mut listener, caller, from.ip()),
        }
    }
    for caller in listener.close_entrances() {
        if let Ok(from) = caller.stream.peer_addr() {
            admit(&mut listener, caller, from.ip());
        }
    }
    listener.finish(async { drop(phase.wait_for(|phase| *phase == Phase::Closed).await) }).await;
}
