//! Genesis files that must found no cluster.

use septet_ledger::{Genesis, Registrar, testing::Log};

fn problem(spoil: impl FnOnce(&mut Genesis)) -> String {
    let mut genesis = Log::new(1, 0).cluster.genesis.clone();
    spoil(&mut genesis);
    genesis.check().expect_err("it passes").to_string()
}

/// The two would share one account, and the next registrar to be admitted would be given the
/// number of an earlier one, and so its delegations.
#[test]
fn two_spellings_of_one_signer_are_one_registrar() {
    for sig0_name in ["r1.", "R1.", "r1", r"\1141."] {
        let twin =
            Registrar { name: "r2".into(), sig0_name: sig0_name.into(), public_key: [9; 32] };
        let problem = problem(|genesis| genesis.registrars.push(twin));
        assert!(problem.contains("the same name"), "{sig0_name}: {problem}");
    }
}

#[test]
fn no_site_or_operator_has_two_voices() {
    assert!(problem(|it| it.sites[1].site_key = it.sites[0].site_key).contains("the same key"));
    assert!(problem(|it| it.sites[1].id = 1).contains("numbered from 1"));
    assert!(problem(|it| it.sites.truncate(6)).contains("4, 7 or 10"));
    let share_a_key = |it: &mut Genesis| it.operators[1].public_key = it.operators[0].public_key;
    assert!(problem(share_a_key).contains("three operators"));
}

/// Bug 2094. The backup was made at the log's first date, by which the clocks may differ by 10 s.
#[test]
fn an_update_that_may_be_in_the_backup_is_not_executed() {
    use septet_ledger::{testing, update};
    let (mut keys, date_s) = (testing::Keys::new(1), ((1_u64 << 40) / 1000) as u32);
    let (founders, zone) = ([(); 7].map(|()| keys.member(1)), Log::new(1, 1).genesis.zone);
    let mut log = Log::of_zone(founders, keys, zone, |genesis| {
        genesis.rights.backup_dates.insert("r1".into(), date_s);
    });
    log.make_key();
    log.sign_zone();
    log.idle(20_000);
    let (origin, signer) = (log.cluster.origin.clone(), "r1.".parse().unwrap());
    let outcomes = [date_s - 300, date_s + 10, date_s + 11].map(|inception| {
        // An update of `quill.` without any record.
        let message = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01".to_vec();
        let validity = septet_zone::Validity { inception, expiration: date_s + 600 };
        let signed = update::sign(message, &signer, &testing::registrar_key(), validity);
        let request = update::Request::parse(signed.into(), &origin).unwrap();
        log.append(|block| block.updates.push(request.bytes().clone()));
        log.state().outcome(&request)
    });
    assert_eq!(outcomes, [None, None, Some(Ok(()))]);
}
