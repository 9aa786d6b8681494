//! Holds up every release for as long as its leases allow.
//!
//! It owns up to its fences only in an ask, and only once in the time that a query may wait, so as
//! to look punctual now and then.

use super::*;
use septet_protocol::leases::{Heights, Message};

#[derive(Default)]
pub struct SlowFence(Mutex<Admitted>);

#[derive(Default)]
struct Admitted {
    fenced: Heights,
    at: Duration,
}

impl Behaviour for SlowFence {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(message) = letter.read::<Message>(Lane::Leases) else { return vec![letter] };
        let (mut admitted, now) = (lock(&self.0), scene.unix_time());
        if message.ask.is_some() && now >= admitted.at + scene.timing().query_wait {
            *admitted = Admitted { fenced: message.fenced, at: now };
        }
        if !admitted.fenced.reaches(message.fenced) {
            scene.did("kept a fence back");
        }
        let (fenced, released) = (admitted.fenced, message.released.lower(admitted.fenced));
        let early = Default::default();
        vec![letter.saying(&Message { fenced, released, early, conditional: None, ..message })]
    }
}
