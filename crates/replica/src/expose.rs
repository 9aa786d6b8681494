//! The last stage: a version that is sealed and on disk is served, and only then acknowledged.

use crate::{intake::Intake, shared::Shared};
use septet_server::Exposed;
use septet_zone::Snapshot;
use std::sync::Arc;

pub async fn run(shared: &Shared, exposed: &Exposed, intake: &Intake) {
    shared.caught_up.until(|caught_up| *caught_up).await;
    let mut height = 0;
    loop {
        let version = shared.stored.after(height).await;
        height = version.height();
        if version.seal().claim.whole {
            let (origin, zone) = (shared.cluster.origin.clone(), version.state().zone.clone());
            exposed.publish(Arc::new(Snapshot::new(
                origin,
                version.key(),
                zone,
                version.seal().clone(),
            )));
            intake.settle(version);
        }
    }
}
