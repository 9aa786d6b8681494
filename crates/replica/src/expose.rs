//! The last stage: a version that is sealed and on disk is served, and only then acknowledged.

use crate::{intake::Intake, shared::Shared};
use septet_server::{Exposed, Served, View};
use septet_zone::Snapshot;

pub async fn run(shared: &Shared, exposed: &Exposed, intake: &Intake) {
    shared.caught_up.until(|caught_up| *caught_up).await;
    let mut height = 0;
    loop {
        let version = shared.stored.after(height).await;
        height = version.height();
        if version.seal().claim.whole {
            let (origin, zone) = (shared.cluster.origin.clone(), version.state().zone.clone());
            exposed.publish(View::settled(Served {
                snapshot: Snapshot::new(origin, version.key(), zone, version.seal().clone()),
                books_root: version.state().books.root(),
                roster: version.state().affairs.roster.identities(),
            }));
            intake.settle(version);
        }
    }
}
