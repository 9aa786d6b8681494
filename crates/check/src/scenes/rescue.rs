//! `docs/runbooks/renew-signatures.md` and `refound.md`, step by step.

use std::thread::{self, sleep};

use anyhow::{Result, ensure};
use rand::RngExt;

use super::network::{Ports, ports};
use super::{Absence, Scene, Stage, Step, WATCH, listed, rollover, sites_of};
use crate::faults::Effect;
use crate::history::FOUNDING;

struct Rescue<'a> {
    stage: &'a mut Stage,
    survivors: Vec<u8>,
    lost: Vec<u8>,
    /// Those that are to come back after the chosen step.
    returning: Vec<u8>,
}

pub fn play(stage: &mut Stage) -> Result<()> {
    let three_are_left = stage.rng.random_ratio(2, 3) || stage.count > Some(3);
    let (survivors, lost) = stage.cast.split_at(if three_are_left { 3 } else { 4 });
    let (survivors, lost) = (survivors.to_vec(), lost.to_vec());
    // It takes three to serve without the survivors, so that is the usual number.
    let count = stage.count.unwrap_or(stage.rng.random_range(2..8)).min(lost.len());
    let founds_twice = stage.scene == Scene::SecondFounding;
    let returning = if founds_twice { Vec::new() } else { lost[..count].to_vec() };
    let steps = stage.rolled.map_or(Vec::new(), |_| Scene::Rollover.steps());
    let (before, after) = steps.split_at(steps.partition_point(|&it| Some(it) <= stage.rolled));
    before.iter().try_for_each(|&step| rollover::take(stage, step, 0))?;
    stage.lose(&lost)?;
    sleep(WATCH);

    let mut rescue = Rescue { stage, survivors, lost, returning };
    if !rescue.withdraw()? {
        return Ok(());
    }
    rescue.renew()?;
    rescue.deal(1, "--first", "")?;
    rescue.start(1)?;
    if founds_twice {
        rescue.found_again(count)?;
    }
    let founding = 1 + u8::from(founds_twice);
    rescue.erase(founding)?;
    after.iter().try_for_each(|&step| rollover::take(stage, step, founding))
}

impl Rescue<'_> {
    /// Returns whether the absent sites came back here.
    fn reach(&mut self, step: Step) -> Result<bool> {
        self.stage.note(&format!("{step:?} is done"), &[]);
        let is_chosen = step == self.stage.after && !self.returning.is_empty();
        if is_chosen {
            self.stage.bring_back(&self.returning)?;
        }
        sleep(if is_chosen { WATCH } else { WATCH / 7 });
        Ok(is_chosen)
    }

    /// Returns false if the cluster came back to life before three had withdrawn.
    fn withdraw(&mut self) -> Result<bool> {
        let lost = listed(&self.lost);
        let withdraw =
            format!("rescue withdraw --dir $DIR --out testimony-$N --lost {lost} --for-good");
        let (mut steps, mut sent_away) =
            ([Step::FirstWithdrawal, Step::SecondWithdrawal].into_iter(), false);
        for site in self.survivors.clone() {
            self.stage.fleet.run(site, &withdraw)?;
            self.stage.switch_off(&[site]);
            self.stage.begin("withdraw", Effect::LeftOver, &[site]);
            self.stage.switch_on(&[site])?;
            if steps.next().map_or(Ok(false), |step| self.reach(step))? {
                if self.stage.fleet.saves(site, 5) {
                    return Ok(false);
                }
                // The next withdrawal would be refused while a site that it calls lost answers.
                self.stage.take_away(&self.returning)?;
                sent_away = true;
            }
        }
        if sent_away {
            self.stage.bring_back(&self.returning)?;
        }
        self.reach(Step::LastWithdrawal).map(|_| true)
    }

    fn renew(&mut self) -> Result<()> {
        let mut settle =
            format!("rescue settle --dir $DIR testimony-* --honest {}", listed(&self.survivors));
        if !self.stage.witnesses {
            settle += &format!(" --not-restored {}", listed(&self.survivors));
        }
        for &site in &self.survivors {
            self.stage.fleet.run(site, &settle)?;
        }
        self.reach(Step::Settle)?;
        if self.stage.algorithm == Some(13) {
            // That takes five sites to sign, so the runbook goes straight on to the founding.
            return self.reach(Step::Renew).map(drop);
        }

        self.stage.begin("renew", Effect::Renewed, &self.survivors);
        let (fleet, (signers, others)) = (&self.stage.fleet, self.survivors.split_at(3));
        let propose = "rescue propose-renewal --dir $DIR --out renewal.json --signers";
        fleet.run(signers[0], &format!("{propose} {}", listed(signers)))?;
        self.stage.approve("renewal.json", 0)?;
        thread::scope(|scope| {
            let sign = |&site| {
                scope.spawn(move || fleet.run(site, "rescue renew --dir $DIR renewal.json"))
            };
            let all: Vec<_> = signers.iter().map(sign).collect();
            all.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })?;
        let copy =
            format!("cp site-{}/rescue/version copy && mv copy $DIR/rescue/version", signers[0]);
        fleet.at_each(others, &copy)?;
        self.reach(Step::Renew).map(drop)
    }

    /// The survivors whose machines get a new site.
    fn replaced(&self) -> Vec<u8> {
        if self.stage.scene == Scene::RescueInPlace { self.survivors.clone() } else { Vec::new() }
    }

    /// Steps 1 to 4, with these further options for `propose-founding` and for `deal`.
    fn deal(&mut self, founding: u8, propose_options: &str, deal_options: &str) -> Result<()> {
        let (new, first) = (sites_of(founding), self.survivors[0]);
        let replaced = self.replaced();
        let fleet = &self.stage.fleet;
        for site in new {
            // Its port for queries stays its own, since the recorder tells servers apart by that.
            let machine =
                if replaced.contains(&(site % FOUNDING)) { site % FOUNDING } else { site };
            let (Ports { http, peer, .. }, dns) = (ports(machine), ports(site).dns);
            let init = format!(
                "site init $N --dir $DIR --host 127.0.0.1 --dns-port {dns} --http-port {http} \
                 --peer-port {peer} --administrator administrators/site-$N.administrator"
            );
            fleet.run(site, &init)?;
            fleet.set(site, "workers", Some("1"))?;
        }
        self.stage.set_witnesses(&new)?;
        let (proposal, genesis) =
            (format!("founding-{founding}.json"), format!("genesis-{founding}.json"));
        let cards = format!("site-{founding}0?/card.json {propose_options}");
        fleet.run(
            first,
            &format!("rescue propose-founding --dir $DIR --out {proposal} --cards {cards}"),
        )?;
        self.stage.approve(&proposal, 3)?;
        for &site in &self.survivors[..3] {
            let out = format!("--out dealing-{founding}-$N.json");
            fleet.run(site, &format!("rescue deal --dir $DIR {proposal} {out} {deal_options}"))?;
        }
        fleet.run(0, &format!("rescue found dealing-{founding}-*.json --out {genesis}"))?;
        self.reach(Step::Deal).map(drop)
    }

    /// Steps 5 and 6.
    fn start(&mut self, founding: u8) -> Result<()> {
        let (new, first, replaced) = (sites_of(founding), self.survivors[0], self.replaced());
        let genesis = format!("genesis-{founding}.json");
        let join = format!(
            "rescue join --dir $DIR --genesis {genesis} --estate site-{first}/rescue/estate"
        );
        new.iter().try_for_each(|&site| self.stage.fleet.run(site, &join))?;
        self.stage.begin("a successor starts", Effect::LeftOver, &sites_of(founding - 1));
        // Five must run before they serve, and the other survivors answer until then.
        let (at_once, later) = replaced.split_at(replaced.len().saturating_sub(2));
        let (waiting, starting): (Vec<_>, Vec<_>) =
            new.iter().partition(|&site| later.contains(&(site % FOUNDING)));
        self.replace(at_once, &starting)?;
        self.reach(Step::Join)?;

        self.stage
            .fleet
            .run(0, &format!("cluster-file --genesis {genesis} --out cluster-{founding}.json"))?;
        ensure!(self.stage.fleet.saves(new[0], 60), "the new cluster saves nothing");
        self.replace(later, &waiting)?;
        sleep(WATCH / 2);
        self.reach(Step::Serve).map(drop)
    }

    fn replace(&mut self, survivors: &[u8], new: &[u8]) -> Result<()> {
        if !survivors.is_empty() {
            self.stage.switch_off(survivors);
        }
        self.stage.fleet.switch_on(new)
    }

    /// Two of the first founding's sites stay in reach until the second is dealt to. Some of the
    /// others return, too few for a quorum, and so do `count` of the original cluster's.
    fn found_again(&mut self, count: usize) -> Result<()> {
        let cast = self.stage.cast.map(|id| id + FOUNDING);
        let (lost, left) = cast.split_at(5);
        self.stage.lose(lost)?;
        self.stage.begin("two sites are left", Effect::Dark, left);
        sleep(WATCH / 2);
        // Any three folders have every saved update. A restored site's own is set aside already.
        let copied = &lost[2..];
        if self.stage.absence != Absence::Restored {
            self.stage.fleet.at_each(copied, "cp -a --sparse=always $DIR $DIR.other")?;
        }
        let returning = if self.stage.after < Step::Join { 2 } else { 4 };
        self.returning = [&lost[..returning], &self.lost[..count]].concat();
        self.reach(Step::Renew)?;

        let folders: String = copied.iter().map(|it| format!(" --from site-{it}.other")).collect();
        let salvage = format!("--abandon --from site-{}/rescue/salvage", self.survivors[0]);
        // Those folders have the highest serial too.
        self.deal(2, &(folders + " --above-serial 1"), &salvage)?;
        self.stage.switch_off(left);
        self.start(2)?;
        self.stage.end(Effect::Dark, left);
        Ok(())
    }

    fn erase(&mut self, founding: u8) -> Result<()> {
        let erase = format!("rescue erase --dir $DIR --genesis genesis-{founding}.json --for-good");
        self.survivors.iter().try_for_each(|&site| self.stage.fleet.run(site, &erase))?;
        self.reach(Step::Erase)?;
        // The runbook leaves a survivor running only if firewalls keep the new sites from the old.
        self.stage.switch_off(&self.survivors);
        self.reach(Step::EndSurvivors).map(drop)
    }
}
