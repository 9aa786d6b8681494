//! Asks the log for early ticks of the serial: while a transfer or an export waits for one, and until
//! this site has the older SOA that it needs in an outage.

use crate::{mempool::Mempool, net::links::Outbox, secrets::Keyring};
use commonware_macros::select;
use septet_follower::{Chain, Node, runtime::Runtime};
use septet_ledger::{Notice, Statement, TickRequest, Version};
use septet_protocol::wire::Gossip;
use septet_server::Exposed;
use septet_threshold::with_clean_stack;
use std::{sync::Arc, time::Duration};

/// A request is repeated after this time.
pub const TICK_ASK_GAP: Duration = Duration::from_millis(250);

pub struct TickAsker {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub exposed: Exposed,
    pub keyring: Arc<Keyring>,
    pub mempool: Arc<Mempool>,
    pub gossip: Arc<Outbox<Gossip>>,
}

impl TickAsker {
    pub async fn run(self, ctx: impl Runtime) {
        let Node { cluster, site, .. } = &*self.node;
        // The serial at which this site has last found its SOA.
        let mut has_soa_at = None;
        loop {
            let is_unchecked = move |it: &Version| Some(it.seal().claim.serial) != has_soa_at;
            let is_due = move |it: &Option<Arc<Version>>| {
                it.as_deref().is_some_and(|it| takes_requests(it) && is_unchecked(it))
            };
            select! {
                () = self.exposed.tick_is_wanted() => {},
                _ = self.chain.stored.once(is_due) => {},
            }
            let wanted = self.exposed.take_wanted_tick();
            let mut request =
                wanted.map(|it| TickRequest { until: it.wrapping_add(1), is_for_soa: false });
            if let Some(version) = self.chain.stored.get().filter(|it| takes_requests(it)) {
                let serial = version.seal().claim.serial;
                if is_unchecked(&version) && version.soa_of_site(cluster, *site).is_none() {
                    let mut later = (1..).map(|by| serial.wrapping_add(by));
                    let own = later.find(|it| cluster.is_serial_of(*site, *it));
                    request = own.map(|until| TickRequest { until, is_for_soa: true });
                } else {
                    has_soa_at = Some(serial);
                }
                request.into_iter().for_each(|it| self.ask(it));
            }
            ctx.sleep(TICK_ASK_GAP).await;
        }
    }

    /// A replica that serves nothing may be far behind, and a candidate's word does not count.
    fn ask(&self, request: TickRequest) {
        let view = self.exposed.view();
        if view.cut_off || view.exposed.is_none() {
            return;
        }
        let (cluster, key) = (&self.node.cluster.id, self.keyring.identity());
        let sign = || Notice::sign(cluster, self.node.site, Statement::Tick(request), key);
        let notice = with_clean_stack(sign);
        if self.mempool.post(notice.clone()) {
            self.gossip.broadcast(&Gossip::Notice(notice.into()));
        }
    }
}

fn takes_requests(version: &Version) -> bool {
    let state = version.state();
    version.seal().claim.whole && !state.progress.level.is_old() && !state.serial_period().is_off()
}
