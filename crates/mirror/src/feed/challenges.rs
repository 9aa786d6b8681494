//! Gathers the mirrors' challenges, so that one use of the site key answers all that wait.

use septet_ledger::Attestation;
use septet_protocol::{
    Identity,
    mirror::{Challenge, Response},
};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};

/// A warden keeps only a process's last request, so an open one is made again after this.
const ASK_AGAIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Challenges {
    /// Each link owns one at most.
    waiting: Vec<Weak<Challenge>>,
    /// Those that are being signed, and when that was last asked for. Later ones wait their turn.
    batch: Option<(Vec<Challenge>, Duration)>,
    response: Option<Response>,
}

impl Challenges {
    /// It waits for as long as the caller keeps it.
    pub fn add(&mut self, challenge: Challenge) -> Arc<Challenge> {
        let challenge = Arc::new(challenge);
        self.waiting.retain(|it| it.strong_count() > 0);
        self.waiting.push(Arc::downgrade(&challenge));
        challenge
    }

    /// What to have signed now, if anything.
    pub fn subject(&mut self, identity: &Identity, now: Duration) -> Option<[u8; 32]> {
        let batch = match &self.batch {
            Some((_, asked_at)) if now < *asked_at + ASK_AGAIN => return None,
            Some((batch, _)) => batch.clone(),
            None => {
                let waiting = self.waiting.iter().filter_map(Weak::upgrade).map(|it| *it);
                waiting.filter(|it| self.response_to(it).is_none()).collect()
            }
        };
        let subject = (!batch.is_empty()).then(|| Response::subject(identity, &batch))?;
        self.batch = Some((batch, now));
        Some(subject)
    }

    pub fn take_signed(&mut self, identity: &Identity, attestation: Attestation) {
        let signed =
            self.batch.take_if(|it| Response::subject(identity, &it.0) == attestation.subject);
        if let Some((challenges, _)) = signed {
            self.response = Some(Response { challenges, attestation });
        }
    }

    pub fn response_to(&self, challenge: &Challenge) -> Option<&Response> {
        self.response.as_ref().filter(|it| it.challenges.contains(challenge))
    }
}
