//! What to do about one site.

use super::{Health, Row, State, Summary};
use crate::{status::outage::Answers, text::list};
use septet_ledger::{CannotVote, Phase, ProblemKind, Site};

impl Row {
    /// It is no fault of the site's, since a stranger can bring it about.
    pub(super) fn suspicion(&self, threshold: usize) -> Option<(Health, String)> {
        let advice = format!(
            "False data or a flood has come from the address of site {}, sent by its replica or by \
             someone on the path: read the others' site.log, and see who listens on its peer ports.",
            self.id
        );
        (self.suspected_by.len() >= threshold).then_some((Health::Warning, advice))
    }

    /// One line of advice for each kind of problem that the site reports.
    pub(super) fn problem_findings(&self) -> impl Iterator<Item = Option<(Health, String)>> {
        // A faulty site's own line covers these, or names their cause.
        let is_news = |kind: &&ProblemKind| {
            !self.is_faulty || !matches!(kind, ProblemKind::Stalled | ProblemKind::Unfit)
        };
        ProblemKind::ALL.iter().filter(is_news).map(|&kind| {
            let is_reported = self.problems.iter().any(|problem| problem.kind == kind);
            is_reported.then(|| (Health::Warning, format!("Site {} {}.", self.id, advice_on(kind))))
        })
    }

    pub(super) fn finding(&self, threshold: usize, summary: &Summary) -> Option<(Health, String)> {
        let id = self.id;
        // A site that is itself at fault hears nobody, and that says nothing of the others.
        let is_sound = |by: &Site| summary.replicas.iter().any(|r| r.id == *by && !r.is_faulty);
        let is_gone = |row: &Row| matches!(row.state, State::Down | State::Withdrawn);
        let is_explained = summary.sites(is_gone).len() >= threshold;
        let advice = match self.state {
            _ if self.caught_lying_by.len() >= threshold => format!(
                "was caught lying: keep its site.log, then run `septet site recover {id} --cold` \
                 there. If its next incarnation lies too, see docs/runbooks/replace-a-site.md"
            ),
            _ if self.is_unfit() && summary.is_stuck(threshold) => {
                "has lost its votes or secrets: stop its warden, and put its own folder back".into()
            }
            _ if self.is_unfit() => advice_on(ProblemKind::Unfit).into(),
            State::Withdrawn if !summary.is_in_rescue() => {
                "has withdrawn from a cluster that goes \
                on, and can never vote again: stop it, and see docs/runbooks/replace-a-site.md"
                    .into()
            }
            State::Withdrawn if self.is_answering() => return None,
            State::Withdrawn if self.answers.is_some() => {
                "has withdrawn, and refuses queries: its \
                site.log says why. Stop it if a new cluster serves, or else run `septet rescue \
                settle` there with the same testimonies as the others"
                    .into()
            }
            State::Down if summary.has_ended => "is down: if its disk turns up, let it withdraw \
                too, and settle again with its testimony"
                .into(),
            State::Up(Phase::CutOff) if summary.has_ended => {
                "has not withdrawn yet, and will never have a quorum again: let it withdraw".into()
            }
            State::Down if self.unheard_by.is_empty() && summary.faults_to_spare >= 0 => {
                "does not answer, though no peer misses it: check its HTTP port".into()
            }
            State::Down => format!(
                "is down: read its site.log, then start its warden or run `septet site start {id}`"
            ),
            State::NoDns | State::Withdrawn => format!(
                "runs, but answers no query at {}: check dns_listen in its site.toml, and the firewalls",
                self.address
            ),
            State::Unsigned => "has not signed its report with a key in force: check the cluster \
                file's key, and any proxy on the path to its HTTP port"
                .into(),
            // A confirmed date would let the restored sites seal, which forks the history.
            State::Up(_)
                if self.cannot_vote == Some(CannotVote::DateUnconfirmed)
                    && summary.rollback.is_some() =>
            {
                "waits for its date to be confirmed: leave it so until a history is chosen".into()
            }
            State::Up(_)
                if let Some(apart) =
                    self.release.as_ref().map(|it| summary.releases.apart_from(it))
                    && apart.len() >= threshold =>
            {
                format!("has no quorum, since sites {} run another release", list(&apart))
            }
            // Such a site may well be cut off too, but this is the cause.
            State::Up(state)
                if let Some(reason) = self.cannot_vote
                    && (state == Phase::Serving || reason != CannotVote::CatchingUp) =>
            {
                format!("cannot vote: {}", reason.advice())
            }
            // It does all that it can, and the cause is at the other sites.
            State::Up(_) if self.answers == Some(Answers::Marked) && is_explained => return None,
            State::Up(Phase::CutOff) if !self.is_answering() => "has no quorum, and refuses \
                queries: check its peer ports, its clock and the other sites"
                .into(),
            State::Up(Phase::CutOff) => {
                "has no quorum: check its peer ports, its clock and the other sites".into()
            }
            State::Up(state) if state != Phase::Serving && self.is_answering() => {
                format!("is not voting yet ({state}): wait, and read its site.log if this lasts")
            }
            State::Up(state) if state != Phase::Serving => {
                format!("is not serving yet ({state}): wait, and read its site.log if this lasts")
            }
            _ if self.is_out_of_memory => {
                format!(
                    "votes for no update but deletions, since it {}",
                    advice_on(ProblemKind::ShortOfMemory)
                )
            }
            _ if self.is_faulty => "is not heard by its peers: check its peer ports".into(),
            _ if !self.caught_lying_by.is_empty() => {
                "is accused of lying by too few to be sure: read the accusers' site.log".into()
            }
            _ if self.unheard_by.iter().any(is_sound) => {
                "is not heard by some: if this lasts, check the links to them".into()
            }
            _ => return None,
        };
        let health = if self.is_faulty { Health::Warning } else { Health::Ok };
        Some((health, format!("Site {id} {advice}.")))
    }
}

fn advice_on(kind: ProblemKind) -> &'static str {
    match kind {
        ProblemKind::SettingsRejected => "runs on its last good settings: correct its site.toml",
        ProblemKind::ReleaseRejected => {
            "runs its last good release: correct the release or its pin"
        }
        ProblemKind::DamagedFile => "has found a damaged file: check its disk, and delete nothing",
        ProblemKind::DiskFull => "has a full disk: make room, but delete nothing in its folder",
        ProblemKind::RecoveryOverdue => {
            "is overdue for its recovery, which needs a quorum: read its site.log"
        }
        ProblemKind::Replaced => "has moved: write cluster.json anew with `septet cluster-file`",
        ProblemKind::KeysReused => {
            "has been dealt to twice under one key: if that lasts, run `septet site recover` there"
        }
        ProblemKind::TokenUnavailable => {
            "cannot sign with its token, and so cannot recover: see docs/runbooks/token.md"
        }
        ProblemKind::ShortOfMemory => {
            "is short of memory for the zone: raise memory_mb, and run `septet site recover` there"
        }
        ProblemKind::ForeignTicket => {
            "has a ticket that it did not sign: its site key is stolen, or its replica lies, so see \
             docs/runbooks/replace-a-site.md"
        }
        ProblemKind::UnknownTicket => {
            "had an incarnation that its disk does not know: if it was restored or reinstalled, \
             restart its warden. If not, see docs/runbooks/replace-a-site.md"
        }
        ProblemKind::WitnessUnavailable => {
            "cannot vote until its witness works again: see docs/witness.md"
        }
        ProblemKind::NoWitness | ProblemKind::WitnessUnfit => {
            "may not notice a restore of its disk: see docs/witness.md"
        }
        ProblemKind::Rejoined => {
            "has rejoined from an old disk, and can drop out again until its warden has replaced it: \
             meanwhile restart nothing, and order no recovery at other sites"
        }
        ProblemKind::Stalled => "stores no new versions: if others do, check its disk and links",
        ProblemKind::Unfit => {
            "has lost its votes or secrets: a new incarnation takes over once the others are a quorum"
        }
        ProblemKind::Unreachable => {
            "cannot be called at its new machine: check that one's peer ports, and the host on its card"
        }
        ProblemKind::UnknownLevel => {
            "has stopped at a level that its release does not know: upgrade it"
        }
        ProblemKind::RaiseBarred => {
            "cannot raise the level: delete one name of each pair that it lists (docs/upgrading.md)"
        }
        ProblemKind::SlowDisk => {
            "flushes slowly, and three such sites delay every update: find what else uses its disk or \
             its witness's volume, or move it to a faster one"
        }
        ProblemKind::ArchiveIncomplete => {
            "does not keep all recent changes for `septet log`: see docs/operators.md#the-archive"
        }
        ProblemKind::Other => "reports a problem: read its site.log",
    }
}
