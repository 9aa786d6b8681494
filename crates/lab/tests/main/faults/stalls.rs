//! A stall of many seconds fails here. The simulator has the finer bounds, in its virtual time.

use super::*;

/// Four times the promise, so that it holds where all seven sites share two busy cores.
const STALL: Duration = Duration::from_secs(8);

#[test]
fn no_update_stalls_while_five_sites_are_in_reach() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    load.take_longest_wait();
    let expect_no_stall = |scene: &str| {
        load.wait_for_rounds(8);
        let wait = load.take_longest_wait();
        assert!(wait < STALL, "an update took {wait:?} {scene}");
    };
    let catch_up = |sites: [Site; 2]| {
        let height = status(&cluster, 5).height;
        let is_back = |site| status(&cluster, site).height > height;
        wait_until("they have caught up", || sites.into_iter().all(is_back));
    };

    [1, 2].into_iter().for_each(|site| cluster.kill(site));
    expect_no_stall("beside two dead sites");
    [1, 2].into_iter().for_each(|site| cluster.start(site));
    catch_up([1, 2]);
    expect_no_stall("as those came back");

    [3, 4].into_iter().for_each(|site| cluster.pause(site));
    expect_no_stall("beside two paused sites");
    [3, 4].into_iter().for_each(|site| cluster.resume(site));
    catch_up([3, 4]);
    expect_no_stall("as those went on");

    cluster.recover(6);
    expect_no_stall("at a handover");
    load.audit(&cluster);
}
