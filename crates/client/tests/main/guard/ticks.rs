//! Denials at a guard between two ticks of the serial.

use super::stage::{Seen::*, *};
use domain::base::Rtype;
use septet_client::guard::Mode;

const SITES: [u8; 3] = [1, 2, 3];

/// No site ever reaches another's version, so a guard that went by heights would wait in vain.
#[tokio::test]
async fn sites_at_different_versions_agree_on_a_denial_only_if_they_have_the_same_serial() {
    let stage = Stage::new(&SITES);
    let guard = stage.guard(Mode::Fresh, &SITES).await;
    SITES.into_iter().for_each(|site| stage.show(site, leased(after_tick(10, site.into()))));
    for _ in 0..20 {
        assert_eq!(ask(&guard, "none.quill.", Rtype::A).await, Fresh(10));
    }
    stage.show(3, leased(after_tick(20, 1)));
    assert_ne!(ask(&guard, "none.quill.", Rtype::A).await, Fresh(10));
}
