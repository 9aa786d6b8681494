//! The HTTP port of a site that has withdrawn: its status, its health and its metrics.

use super::survivor::Survivor;
use septet_ledger::{Phase, Status, Version};
use septet_protocol::status_of_view;
use septet_replica::process::serve_status;
use septet_server::{Entrance, Exposed};
use std::{io, net::TcpListener};
use tokio::sync::watch;

/// Keeps the port's report up to date.
pub struct Reporter(watch::Sender<Status>);

impl Reporter {
    /// Opens the port. Call it inside a tokio runtime.
    pub fn start(survivor: &Survivor, http: TcpListener, exposed: Exposed) -> io::Result<Self> {
        let Survivor { config, cluster, .. } = survivor;
        let (sender, of_version) = watch::channel(Status {
            id: config.id,
            state: Phase::CutOff,
            has_withdrawn: true,
            signature_lifetime_s: cluster.genesis.settings.signature_lifetime_s,
            ..Status::default()
        });
        let status = move || status_of_view(&exposed.view(), of_version.borrow().clone());
        let entrance = Entrance::of_listener(http)?;
        tokio::spawn(serve_status(entrance, config.dns.listed(), cluster.clone(), status));
        Ok(Self(sender))
    }

    /// The site now answers from `version`.
    pub fn set_version(&self, survivor: &Survivor, version: &Version, is_renewed: bool) {
        let (cluster, claim, state) = (&survivor.cluster, version.seal().claim, version.state());
        self.0.send_modify(|status| {
            let card = state.affairs.roster.card(status.id);
            status.incarnation = card.map_or(0, |it| it.member.incarnation);
            (status.serial, status.height) = (Some(claim.serial), claim.height);
            status.key_period = state.affairs.period.as_ref().map_or(0, |it| it.number);
            status.dnskey = Some(version.key().dnskey_text(&cluster.origin));
            // A rescue's renewal signs all records at once, and notes nothing in the books.
            status.earliest_expiry_s = Some(match is_renewed {
                true => claim.validity.expiration.into(),
                false => state.progress.renewal.earliest_expiry_s(&cluster.genesis.settings),
            });
        });
    }
}
