//! What a guard passes on when too few sites vouch for an answer.

use super::{
    ALL, NEAREST, answering, rewriting,
    stage::{Seen::*, *},
};
use domain::base::{Rtype, iana::Rcode};
use septet_client::guard::Mode;

/// The text with which a site marks a reply when it knows of an outage.
pub const OUTAGE: Option<&str> = Some("outage");

#[tokio::test]
async fn marked_data_is_not_passed_on_at_the_word_of_two_sites() {
    let case = async |mode| {
        // Two sites lie, and the third is cut off. The other four have gone on without them.
        let stage = Stage::new(&[1, 2, 3]);
        (1..=2).for_each(|site| stage.play(site, answering(version(9, 9), OUTAGE, |_| {})));
        stage.play(3, answering(version(9, 9), Some(""), |_| {}));
        let guard = stage.guard(mode, &[1, 2, 3]).await;
        assert_eq!(tokio::join!(ink(&guard), serial(&guard)), (Failed, Failed));
    };
    tokio::join!(case(Mode::Fresh), case(NEAREST));
}

#[tokio::test]
async fn in_an_outage_marked_data_is_passed_on_also_without_edns() {
    for mode in [Mode::Fresh, NEAREST] {
        let stage = Stage::new(&[1, 2, 3]);
        for (site, height) in [(1, 10), (2, 10), (3, 11)] {
            stage.play(site, answering(version(height, 10), OUTAGE, |_| {}));
        }
        let guard = stage.guard(mode, &[1, 2, 3]).await;
        for _ in 0..2 {
            assert_eq!((ink(&guard).await, serial(&guard).await), (Marked(10), Marked(11)));
            assert_eq!(ask(&guard, "none.quill.", Rtype::NS).await, Marked(11));
        }
        let without_edns = exchange(&guard, &question("ink.quill.", Rtype::NS)).await;
        assert_eq!(without_edns.header().rcode(), Rcode::NOERROR);
    }
}

#[tokio::test]
async fn in_an_outage_two_sites_can_show_neither_an_old_version_nor_an_early_one() {
    for height in [9, 11] {
        let stage = Stage::new(&[1, 2, 3, 4, 5]);
        stage.play(1, rewriting(version(height, height), |_| {}));
        stage.play(2, answering(version(height, height), OUTAGE, |_| {}));
        (3..=5).for_each(|site| stage.play(site, answering(version(10, 10), OUTAGE, |_| {})));
        let guard = stage.guard(Mode::Fresh, &[1, 2, 3, 4, 5]).await;
        for _ in 0..5 {
            assert_eq!((ink(&guard).await, serial(&guard).await), (Marked(10), Marked(10)));
        }
    }
}

#[tokio::test]
async fn two_sites_that_cry_outage_get_no_answer_marked() {
    let stage = Stage::new(&ALL);
    (1..=2).for_each(|site| stage.play(site, answering(version(10, 10), OUTAGE, |_| {})));
    let guard = stage.guard(Mode::Fresh, &ALL).await;
    for _ in 0..10 {
        assert_eq!((ink(&guard).await, serial(&guard).await), (Fresh(10), Fresh(10)));
    }
}
