//! The models at sizes that take seconds, and the bugs that each must find.

mod warden {
    use clap::ValueEnum;
    use septet_model::warden::{Budget, Mutant, Scenario, Warden};
    use septet_warden::machine::Policy;

    const THREADS: usize = 4;
    const POLICIES: [Policy; 3] = [
        Scenario::POLICY,
        Policy { stop_first: true, ..Scenario::POLICY },
        Policy { restart: false, ..Scenario::POLICY },
    ];

    fn scenario(requests: u8, faults: u8, lies: u8) -> Scenario {
        let (policy, budget) = (Scenario::POLICY, Budget { requests, faults, lies });
        Scenario {
            policy,
            is_lockstep: false,
            has_backups: false,
            has_understudies: false,
            budget,
            mutant: None,
        }
    }

    /// Returns the rare situations that the search has reached.
    fn assert_holds(scenario: Scenario) -> Vec<&'static str> {
        let outcome = Warden::search(scenario, THREADS);
        if let Some((_, story)) = outcome.broken {
            panic!("{scenario:?}\n{story}");
        }
        outcome.reached
    }

    #[test]
    fn one_site_bears_any_one_fault_under_each_policy() {
        for policy in POLICIES {
            let reached = assert_holds(Scenario { policy, has_backups: true, ..scenario(1, 1, 0) });
            assert!(reached.contains(&"a parked incarnation comes into force"));
            assert!(reached.contains(&"a stale incarnation runs"));
        }
    }

    #[test]
    fn all_sites_together_bear_any_two_faults() {
        let reached = assert_holds(Scenario { is_lockstep: true, ..scenario(1, 2, 0) });
        assert!(reached.contains(&"an overdue candidate answers"));
        for policy in POLICIES {
            let (is_lockstep, has_backups) = (true, true);
            assert_holds(Scenario { policy, is_lockstep, has_backups, ..scenario(1, 1, 0) });
        }
    }

    #[test]
    fn any_three_commands_leave_the_site_sound() {
        for policy in POLICIES {
            assert_holds(Scenario { policy, ..scenario(3, 0, 0) });
        }
    }

    #[test]
    fn a_liar_is_ended_in_time_and_the_site_heals() {
        for policy in POLICIES {
            assert_holds(Scenario { policy, ..scenario(1, 0, 2) });
        }
    }

    #[test]
    fn an_understudy_breaks_no_promise_and_keeps_no_liar_in_place() {
        let together = Scenario { is_lockstep: true, ..scenario(1, 1, 0) };
        for scenario in [scenario(1, 1, 0), together, scenario(1, 0, 2)] {
            let reached = assert_holds(Scenario { has_understudies: true, ..scenario });
            assert!(reached.contains(&"an understudy takes over"));
        }
    }

    #[test]
    fn each_mutant_is_found() {
        for &mutant in Mutant::value_variants() {
            let scenario = match mutant {
                Mutant::WaitsForHandover => scenario(1, 0, 1),
                Mutant::IgnoresScout | Mutant::BelievesCandidate | Mutant::ToleratesBlindScout => {
                    scenario(1, 0, 2)
                }
                Mutant::StaysCold => {
                    Scenario { is_lockstep: true, has_backups: true, ..scenario(1, 1, 0) }
                }
                _ => Scenario { is_lockstep: true, ..scenario(1, 2, 0) },
            };
            let broken = Warden::search(Scenario { mutant: Some(mutant), ..scenario }, 1).broken;
            assert_eq!(broken.map(|(promise, _)| promise), Some(mutant.breaks()), "{mutant:?}");
        }
    }
}

mod key {
    use septet_model::key::{Erasure, Fix, Promise, Scenario};

    const THREADS: usize = 4;

    fn four_sites() -> Scenario {
        let (without, promises) = (Vec::new(), Promise::ALL);
        Scenario {
            faults: 1,
            resharings: 3,
            absences: 2,
            tickets: 2,
            spare_keys: 1,
            without,
            late_thefts: false,
            erasure: None,
            promises,
        }
    }

    fn seven_sites() -> Scenario {
        Scenario { faults: 2, resharings: 2, absences: 1, ..four_sites() }
    }

    /// Whether the model finds an attack on `promises` with these Rules switched off.
    fn finds_attack(without: &[Fix], promises: &'static [Promise]) -> bool {
        let finds = |size| {
            let scenario = Scenario { without: without.to_vec(), promises, ..size };
            scenario.search(THREADS).broken.is_some()
        };
        let found = [four_sites(), seven_sites()].map(finds);
        assert_eq!(found[0], found[1], "four sites and seven differ without {without:?}");
        found[0]
    }

    #[test]
    fn the_key_stays_secret_and_usable() {
        for scenario in [four_sites(), seven_sites()] {
            let outcome = scenario.search(THREADS);
            assert_eq!(outcome.broken, None);
            assert_eq!(outcome.reached.len(), 2, "only {:?}", outcome.reached);
        }
    }

    #[test]
    fn old_identities_make_a_cut_off_site_deal_its_share_to_the_thief() {
        let without = [Fix::VotingKeys, Fix::DealsOnlyWhenSealed];
        assert!(finds_attack(&without, &[Promise::KeyIsSecret]));
    }

    #[test]
    fn dealing_only_when_sealed_keeps_the_share_but_not_the_site_from_signing_a_false_block() {
        let (without, promises) = (vec![Fix::VotingKeys], &[Promise::KeyIsSecret]);
        let scenario = Scenario { without, promises, resharings: 2, ..four_sites() };
        assert_eq!(scenario.search(THREADS).broken, None);
        assert!(finds_attack(&[Fix::VotingKeys], &[Promise::NoFalseBlock]));
    }

    #[test]
    fn a_one_time_key_of_an_abandoned_resharing_joins_two_periods() {
        assert!(finds_attack(&[Fix::KeysServeOnce], &[Promise::KeyIsSecret]));
    }

    #[test]
    fn a_ticket_that_outlives_an_incarnation_gives_the_site_back_to_the_thief() {
        assert!(finds_attack(&[Fix::TicketsCarrySeals], &[Promise::KeyIsSecret]));
        assert!(finds_attack(&[Fix::WaitingTicketsLapse], &[Promise::KeyIsSecret]));
    }

    #[test]
    fn a_site_without_a_share_can_leave_a_quorum_unable_to_sign() {
        assert!(finds_attack(&[Fix::DealsUnderLastKey], &[Promise::AnyQuorumRecovers]));
        assert!(finds_attack(&[Fix::ErasesOnlyWhenSealed], &[Promise::AnyQuorumRecovers]));
    }

    /// Bug 761.
    #[test]
    fn erasing_at_a_site_that_is_cut_off_loses_the_key_and_only_a_lease_keeps_it_secret() {
        let holds = |erasure| {
            [&[Promise::KeyIsSecret], &[Promise::KeyIsKept]].map(|promises| {
                let size = Scenario { resharings: 2, absences: 3, spare_keys: 3, ..four_sites() };
                let scenario = Scenario { late_thefts: true, erasure, promises, ..size };
                scenario.search(THREADS).broken.is_none()
            })
        };
        assert_eq!(holds(None), [false, true]);
        assert_eq!(holds(Some(Erasure::Timeout)), [false, false]);
        assert_eq!(holds(Some(Erasure::Lease)), [true, false]);
    }
}

mod flushes {
    use clap::ValueEnum;
    use septet_model::flushes::*;

    const SMALL: Scenario = Scenario { votes: 3, mutant: None };

    #[test]
    fn no_power_cut_and_no_restore_makes_a_site_vote_twice() {
        let outcome = SMALL.search(2);
        assert_eq!((outcome.broken, &outcome.reached[..]), (None, &[FOUND_OUT, GROUP_COMMIT][..]));
    }

    #[test]
    fn each_mutant_breaks_a_promise() {
        for &mutant in Mutant::value_variants() {
            let outcome = Scenario { mutant: Some(mutant), ..SMALL }.search(2);
            assert!(outcome.broken.is_some(), "{mutant:?}");
        }
    }
}

mod nullify_ahead {
    use clap::ValueEnum;
    use septet_model::nullify_ahead::*;

    const SMALL: Scenario = Scenario { faults: 1, views: 3, ahead: 1, mutant: None };

    #[test]
    fn no_finalized_view_is_nullified_and_the_next_leader_has_a_parent() {
        let (outcome, reached) = (SMALL.search(2), [FINALIZES_AGAIN, ENDS_BY_VOTES_AHEAD]);
        assert_eq!((outcome.broken, &outcome.reached[..]), (None, &reached[..]));
    }

    #[test]
    fn each_mutant_breaks_a_promise() {
        for &mutant in Mutant::value_variants() {
            let story =
                Scenario { mutant: Some(mutant), ..SMALL }.search(2).broken.unwrap_or_default();
            let promise =
                if mutant == Mutant::LeavesByAnyNullification { HAS_A_PARENT } else { STAYS_FINAL };
            assert!(story.starts_with(promise), "{mutant:?}: {story}");
        }
    }
}

mod rejoin {
    use clap::ValueEnum;
    use septet_model::rejoin::{
        AFTER_A_HANDOVER, BEHIND_VOTES_AHEAD, INTO_THE_NEXT_EPOCH, Mutant, ON_A_CANDIDATES_WORD,
        Scenario,
    };

    const THREADS: usize = 4;
    const BESIDE_A_LIAR: Scenario = Scenario {
        faults: 1,
        hostile: 1,
        lost: 1,
        keyless: 0,
        again: false,
        newcomers: 1,
        views: 2,
        term_length: 1,
        window: 0,
        last_view_only: false,
        mutant: None,
    };

    #[track_caller]
    fn assert_holds(scenario: Scenario, reached: &[&str]) {
        let outcome = scenario.search(THREADS);
        assert_eq!((outcome.broken, &outcome.reached[..]), (None, reached));
    }

    #[test]
    fn no_view_is_decided_twice_while_the_lost_and_the_hostile_are_no_quorum() {
        assert_holds(BESIDE_A_LIAR, &[INTO_THE_NEXT_EPOCH, AFTER_A_HANDOVER]);
        assert_holds(
            Scenario { hostile: 0, lost: 2, views: 1, ..BESIDE_A_LIAR },
            &[AFTER_A_HANDOVER],
        );
    }

    #[test]
    fn nor_beside_a_site_that_has_lost_its_keys() {
        let reached = [INTO_THE_NEXT_EPOCH, AFTER_A_HANDOVER, ON_A_CANDIDATES_WORD];
        assert_holds(Scenario { hostile: 0, keyless: 1, ..BESIDE_A_LIAR }, &reached);
    }

    /// Checks that view, with terms of two views.
    fn in_long_terms(views: u8, window: u8) -> Scenario {
        Scenario {
            term_length: 2,
            window,
            views,
            last_view_only: true,
            newcomers: 0,
            ..BESIDE_A_LIAR
        }
    }

    #[test]
    fn nor_if_votes_run_ahead_in_long_terms() {
        assert_holds(in_long_terms(2, 1), &[BEHIND_VOTES_AHEAD]);
        assert_holds(in_long_terms(3, 1), &[BEHIND_VOTES_AHEAD]);
    }

    #[test]
    fn each_mutant_is_found() {
        for &mutant in Mutant::value_variants() {
            let scenario = match mutant {
                Mutant::NullifiesWholeTerm => in_long_terms(1, 1),
                Mutant::TakesAnyViewOfTerm => in_long_terms(2, 1),
                Mutant::AbstainsForTwoViews => in_long_terms(3, 0),
                Mutant::AbstainsForAWindow => in_long_terms(4, 0),
                _ => BESIDE_A_LIAR,
            };
            let scenario = Scenario { mutant: Some(mutant), ..scenario };
            assert!(scenario.search(THREADS).broken.is_some(), "{mutant:?}");
        }
    }

    #[test]
    #[should_panic(expected = "is decided twice")]
    fn known_bug_24_the_lost_and_the_hostile_may_be_a_quorum() {
        let scenario = Scenario { lost: 2, newcomers: 0, views: 1, ..BESIDE_A_LIAR };
        assert_eq!(scenario.search(THREADS).broken, None);
    }
}
