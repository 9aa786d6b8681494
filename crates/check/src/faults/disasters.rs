//! A seeded schedule of faults that strike any number of sites at once, with nobody hostile.
//!
//! It is separate from the schedule of [`Kind`](super::Kind)s, so that their seeds draw what they
//! always drew. After a disaster nobody helps: the check only undoes the fault.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::machines::Machines;
use super::{Effect, Fault};
use crate::cluster::tolerated;

/// Long enough for the 10 s that are promised, and for the judge to see a healthy cluster again.
const CALM: Duration = Duration::from_secs(14);
/// Longer than a warden waits for a handover before it restarts the old replica.
const LONG: Duration = Duration::from_secs(24);
const HOUR_S: i64 = 3_600;
/// Just over what voters allow, within the day that the log follows, and beyond that day.
const DATE_STEPS_S: [i64; 5] = [15, HOUR_S, 20 * HOUR_S, 72 * HOUR_S, 365 * 24 * HOUR_S];

/// One step of the schedule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Disaster {
    /// Sites are switched off while several are in their handovers
    Crash,
    /// Handovers wait through one outage, and a second outage strikes the sites that were left
    TwoOutages,
    /// Disks are full during handovers
    FullDisks,
    /// Every write fails during handovers
    FailedWrites,
    /// All sites crash during handovers. One loses its disk, and f - 1 have theirs damaged
    LostDisks,
    /// The date is stepped forward at some running sites, and later back at some
    DateSteps,
    /// site.toml is spoilt at all sites, which then recover, crash and start again
    BadSettings,
}

/// Goes through these disasters in an order that the seed decides. The list is written even if a
/// step fails.
pub fn inject(machines: &mut Machines, kinds: &[Disaster], seed: u64, list: &Path) -> Result<()> {
    let mut injector = Injector { machines, rng: ChaCha8Rng::seed_from_u64(seed), done: vec![] };
    let mut kinds = if kinds.is_empty() { Disaster::value_variants() } else { kinds }.to_vec();
    kinds.shuffle(&mut injector.rng);
    sleep(CALM / 4);
    let outcome = kinds.iter().try_for_each(|&kind| {
        injector.step(kind).with_context(|| format!("during the disaster {kind:?}"))
    });
    super::write(list, &injector.done).and(outcome)
}

struct Injector<'a> {
    machines: &'a mut Machines,
    rng: ChaCha8Rng,
    done: Vec<Fault>,
}

impl Injector<'_> {
    fn step(&mut self, kind: Disaster) -> Result<()> {
        match kind {
            Disaster::Crash => {
                let victims = self.victims();
                self.crash_in_handovers(&victims, |_| Ok(()))
            }
            Disaster::TwoOutages => self.two_outages(),
            Disaster::FullDisks => self.spoil_disks("fill the disks", true),
            Disaster::FailedWrites => self.spoil_disks("fail the writes", false),
            Disaster::LostDisks => self.lose_disks(),
            Disaster::DateSteps => {
                self.step_date(1)?;
                self.calm()?;
                self.step_date(-1)
            }
            Disaster::BadSettings => self.spoil_settings(),
        }?;
        self.calm()
    }

    fn calm(&self) -> Result<()> {
        sleep(CALM);
        self.machines.wait_until_whole()
    }

    fn any_sites(&mut self, count: usize) -> Vec<u8> {
        self.machines.ids.sample(&mut self.rng, count).copied().collect()
    }

    /// At least f sites, and all of them more often than any other number.
    fn victims(&mut self) -> Vec<u8> {
        let all = self.machines.ids.len();
        let count = self.rng.random_range(tolerated(all)..=all + 2).min(all);
        self.any_sites(count)
    }

    fn milliseconds(&mut self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.rng.random_range(range))
    }

    fn end(&mut self, fault: Fault) {
        self.done.push(Fault { disaster: true, ..fault.end() });
    }

    /// Returns at some moment of the handovers of more than f sites.
    fn begin_handovers(&mut self) -> Result<()> {
        let all = self.machines.ids.len();
        let count = self.rng.random_range(tolerated(all) + 1..=all);
        let (sites, into) = (self.any_sites(count), self.milliseconds(0..400));
        self.machines.begin_recoveries(&sites)?;
        let deadline = Instant::now() + CALM;
        while self.machines.in_handover().len() < 2 {
            ensure!(Instant::now() < deadline, "sites {sites:?} began no handovers");
            sleep(Duration::from_millis(2));
        }
        sleep(into);
        Ok(())
    }

    /// The description says which handovers the fault met.
    fn begin(&self, what: &str, effect: Effect, sites: &[u8]) -> Fault {
        let what = format!("(handovers at {:?}) {what}", self.machines.in_handover());
        Fault::begin(&what, effect, sites)
    }

    fn switch_off(&mut self, sites: &[u8]) -> Fault {
        let fault = self.begin("switch off", Effect::Down, sites);
        self.machines.switch_off(sites);
        fault
    }

    fn switch_on(&mut self, fault: Fault) -> Result<()> {
        let sites = fault.sites.clone();
        self.end(fault);
        self.machines.switch_on(&sites)
    }

    fn crash_in_handovers(
        &mut self,
        victims: &[u8],
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.begin_handovers()?;
        let fault = self.switch_off(victims);
        sleep(self.milliseconds(3000..6000));
        meanwhile(self).and(self.switch_on(fault))
    }

    fn two_outages(&mut self) -> Result<()> {
        let all = self.machines.ids.len();
        let order = self.any_sites(all);
        let (first, rest) = order.split_at(tolerated(all) + 1);
        self.begin_handovers()?;
        let fault = self.switch_off(first);
        self.machines.begin_recoveries(rest)?;
        sleep(LONG);
        self.switch_on(fault)?;
        sleep(self.milliseconds(0..1000));
        let fault = self.switch_off(rest);
        sleep(self.milliseconds(3000..6000));
        self.switch_on(fault)
    }

    fn spoil_disks(&mut self, what: &str, fill: bool) -> Result<()> {
        let victims = self.victims();
        let hold = if self.rng.random() { LONG } else { LONG / 3 };
        self.begin_handovers()?;
        let (fault, until) =
            (self.begin(what, Effect::DiskFailing, &victims), Instant::now() + hold);
        // Room that a site frees is taken too, and each new process fails like the last.
        while Instant::now() < until {
            if fill {
                self.machines.fill_disks(&victims)?;
            } else {
                self.machines.fail_writes(&victims);
            }
            sleep(Duration::from_millis(50));
        }
        self.end(fault);
        self.machines.allow_writes();
        if fill { self.machines.make_room(&victims) } else { Ok(()) }
    }

    fn lose_disks(&mut self) -> Result<()> {
        let all = self.machines.ids.clone();
        let unlucky = self.any_sites(tolerated(all.len()));
        // The number of files depends on timing, and must not change what the schedule draws next.
        let mut damage = ChaCha8Rng::from_rng(&mut self.rng);
        let fault =
            Fault::begin("lose the first disk, damage the rest", Effect::Impaired, &unlucky);
        let outcome = self.crash_in_handovers(&all, |this| {
            this.machines.lose_disk(unlucky[0])?;
            unlucky[1..].iter().try_for_each(|&site| this.machines.damage_disk(site, &mut damage))
        });
        let outcome = outcome.and_then(|()| self.machines.wait_until_whole());
        self.end(fault);
        outcome
    }

    fn step_date(&mut self, direction: i64) -> Result<()> {
        let victims = self.victims();
        let date_step_s = direction * DATE_STEPS_S.choose(&mut self.rng).expect("there are steps");
        let what = format!("step the date by {date_step_s} s");
        let fault = Fault { date_step_s, ..self.begin(&what, Effect::WrongDate, &victims) };
        self.machines.set_clocks(&victims, date_step_s)?;
        sleep(self.milliseconds(9000..15000));
        self.machines.set_clocks(&victims, 0)?;
        // libfaketime reads its file once a second.
        sleep(Duration::from_secs(1));
        self.end(fault);
        Ok(())
    }

    fn spoil_settings(&mut self) -> Result<()> {
        let all = self.machines.ids.clone();
        let files: Vec<_> =
            all.iter().map(|&site| self.machines.folder(site).join("site.toml")).collect();
        let good = files.iter().map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
        let fault = Fault::begin("spoil site.toml", Effect::None, &all);
        for (file, good) in files.iter().zip(&good) {
            match self.rng.random_range(0..4) {
                0 => fs::remove_file(file),
                1 => fs::write(file, ""),
                2 => fs::write(file, good.replace("serve_stale", "serve_stail")),
                _ => fs::write(file, format!("{good}\nworkers = = 2\n")),
            }?;
        }
        self.machines.begin_recoveries(&all)?;
        sleep(CALM / 2);
        self.done.push(fault.end());
        let fault = self.switch_off(&all);
        sleep(self.milliseconds(1000..3000));
        self.switch_on(fault)?;
        sleep(CALM);
        Ok(files.iter().zip(good).try_for_each(|(file, good)| fs::write(file, good))?)
    }
}
