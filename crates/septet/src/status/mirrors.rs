//! The mirrors, the secondaries and the rate limit of one site. It is believed about them, since they are its own.

use super::{screen::span, summary::Health};
use crate::text::printable;
use septet_ledger::{MirrorCard, MirrorStatus, SecondaryStatus, Site, Status};
use serde::Serialize;

/// The rate limit bites once it has held back so many replies in one to two minutes.
const MANY_LIMITED: u64 = 1_000;
/// More are only counted.
const MAX_NAMES: usize = 8;

/// See the [module](self).
#[derive(Default, Serialize)]
pub struct Downstream {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    mirrors: Vec<MirrorStatus>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    secondaries: Vec<SecondaryStatus>,
    failing_secondaries: u8,
    rate_limited: u32,
}

impl Downstream {
    pub fn of(report: &Status) -> Self {
        let is_named = |it: &&MirrorStatus| MirrorCard::check_name(&it.name).is_ok();
        let mirrors = report.mirrors.iter().filter(is_named).cloned().collect();
        let &Status { failing_secondaries, rate_limited, .. } = report;
        Self { mirrors, secondaries: report.secondaries.clone(), failing_secondaries, rate_limited }
    }

    /// The mirrors of which this `holds`, if there are any.
    fn names(&self, holds: fn(&MirrorStatus) -> bool) -> Option<String> {
        let mut all = self.mirrors.iter().filter(|it| holds(it)).map(|it| it.name.as_str());
        let names = Vec::from_iter(all.by_ref().take(MAX_NAMES));
        (!names.is_empty()).then(|| names.join(", ") + all.next().map_or("", |_| " and more"))
    }

    /// For the screen. The site serves `serial`.
    pub fn lines(&self, site: Site, serial: Option<u32>) -> Vec<String> {
        let lag =
            |theirs: u32| serial.map_or(0, |own| own.wrapping_sub(theirs).cast_signed().max(0));
        let heard = || self.mirrors.iter().filter(|it| it.is_heard());
        let worst = heard().filter_map(|it| it.serial.map(lag)).max();
        let worst = worst.map(|it| format!(", at most {it} serials behind")).unwrap_or_default();
        let (linked, all) = (heard().count(), self.mirrors.len());
        let mirrors =
            (all > 0).then(|| format!("Site {site}: {linked} of {all} mirrors linked{worst}."));
        let secondaries = self.secondaries.iter().take(4 * MAX_NAMES).map(|it| {
            let primary = it.mirror.as_ref().map(|name| format!(" of {:.64}", printable(name)));
            let (primary, behind, ago) = (primary.unwrap_or_default(), lag(it.serial), span(it.age_s));
            format!("Site {site}: secondary {}{primary} is {behind} serials behind, and last transferred {ago} ago.", it.entry)
        });
        mirrors.into_iter().chain(secondaries).collect()
    }

    pub fn finding(&self, site: Site) -> Option<(Health, String)> {
        let names = self.names(|it| !it.is_heard())?;
        let advice = format!(
            "Site {site} does not hear its mirrors {names}: they are down, or refuse queries. Read mirror.log and site.log there, and see docs/mirrors.md."
        );
        Some((Health::Warning, advice))
    }

    /// About the mirrors' clocks, and the secondaries.
    pub fn troubles(&self, site: Site) -> [Option<(Health, String)>; 3] {
        let clocks = self.names(|it| it.clock_failing).map(|names| format!(
            "Answers are slow at site {site}'s mirrors {names}: the timekeeper or other outside clock is down, or has missed a pause. Read mirror.log there, and see docs/mirrors.md."
        ));
        let silence = |primary: String, log: &str| {
            format!(
                "A secondary of {primary} does not reply to NOTIFY, or keeps another serial. {log} there says which, and has its address. See docs/secondaries.md."
            )
        };
        let own =
            (self.failing_secondaries > 0).then(|| silence(format!("site {site}"), "site.log"));
        let of_mirrors = self.names(|it| it.failing_secondaries.is_some());
        let of_mirrors =
            of_mirrors.map(|it| silence(format!("site {site}'s mirrors {it}"), "mirror.log"));
        [clocks, own, of_mirrors].map(|advice| Some((Health::Warning, advice?)))
    }

    pub fn rate_limit_finding(&self, site: Site) -> Option<(Health, String)> {
        let at_mirrors = self.mirrors.iter().filter(|it| it.is_heard()).map(|it| it.rate_limited);
        let count: u64 = at_mirrors.chain([self.rate_limited]).map(u64::from).sum();
        let advice = format!(
            "The rate limit of site {site} or its mirrors has dropped or truncated {count} replies in the last two minutes. Their logs name an address. If that is a real resolver, exempt it: see docs/serving.md."
        );
        (count > MANY_LIMITED).then_some((Health::Warning, advice))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_mirrors_are_named_and_the_others_lag_is_shown() {
        let mirror = |(name, silent_ms, serial): (&str, _, _)| MirrorStatus {
            name: name.into(),
            silent_ms,
            serial,
            rate_limited: 600,
            ..MirrorStatus::default()
        };
        let mirrors = [
            ("a", Some(5), Some(u32::MAX)),
            ("b", Some(9_000), Some(u32::MAX - 9)),
            ("c", None, None),
            ("\x1b[2J", None, None),
        ];
        let secondaries =
            vec![SecondaryStatus { mirror: Some("a".into()), entry: 2, serial: 0, age_s: 3 }];
        let site = Downstream::of(&Status {
            mirrors: mirrors.map(mirror).into(),
            secondaries,
            ..Status::default()
        });
        let expected = [
            "Site 4: 1 of 3 mirrors linked, at most 2 serials behind.",
            "Site 4: secondary 2 of a is 1 serials behind, and last transferred 3s ago.",
        ];
        assert_eq!(site.lines(4, Some(1)), expected);
        assert!(site.finding(4).unwrap().1.starts_with("Site 4 does not hear its mirrors b, c:"));
        assert!(Downstream::default().finding(4).is_none());
        assert!(site.rate_limit_finding(4).is_none(), "only one mirror is heard");
        let site = Downstream { rate_limited: 500, ..site };
        assert!(site.rate_limit_finding(4).unwrap().1.contains("truncated 1100 replies"));
    }
}
