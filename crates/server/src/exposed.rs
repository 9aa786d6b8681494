//! Where the replica publishes its views to the server.

use std::sync::{Arc, Mutex, PoisonError};
use std::thread::Thread;

use arc_swap::{ArcSwap, Guard};
use tokio::sync::watch;

use crate::bell::Bell;
use crate::{Demand, Served, View};

/// The view being served. Clones share it. Until one is published, queries get SERVFAIL.
#[derive(Clone, Default)]
pub struct Exposed(Arc<Shared>);

#[derive(Default)]
struct Shared {
    view: ArcSwap<View>,
    /// Who has waiting queries: tasks for TCP, and threads for UDP.
    tasks: watch::Sender<()>,
    threads: Mutex<Vec<Thread>>,
    bells: Mutex<Vec<Arc<Bell>>>,
    demand: Option<Demand>,
}

impl Exposed {
    /// A mirror's, whose views cover queries only on [demand](Self::demand).
    pub fn on_demand() -> Exposed {
        Exposed(Arc::new(Shared { demand: Some(Demand::default()), ..Shared::default() }))
    }

    /// Where queries say that they wait for a view. Only a mirror has this.
    #[inline]
    pub fn demand(&self) -> Option<&Demand> {
        self.0.demand.as_ref()
    }

    /// Every query that arrives after this call is judged by `view`, or by a later one.
    pub fn publish(&self, view: View) {
        self.0.view.store(Arc::new(view));
        self.0.tasks.send_replace(());
        let mut threads = self.0.threads.lock().unwrap_or_else(PoisonError::into_inner);
        threads.drain(..).for_each(|thread| thread.unpark());
        let mut bells = self.0.bells.lock().unwrap_or_else(PoisonError::into_inner);
        bells.drain(..).for_each(|bell| bell.ring());
    }

    /// The view published last.
    pub fn view(&self) -> Arc<View> {
        self.0.view.load_full()
    }

    /// Its exposed version.
    pub fn current(&self) -> Option<Arc<Served>> {
        self.load().exposed.clone()
    }

    /// Changes with each view that is published.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.0.tasks.subscribe()
    }

    /// Has `bell` rung by the next view that is published.
    pub(crate) fn ring_at_next_view(&self, bell: &Arc<Bell>) {
        let mut bells = self.0.bells.lock().unwrap_or_else(PoisonError::into_inner);
        if !bells.iter().any(|known| Arc::ptr_eq(known, bell)) {
            bells.push(bell.clone());
        }
    }

    /// Has the calling thread unparked by the next view that is published.
    pub(crate) fn unpark_at_next_view(&self) {
        let caller = std::thread::current();
        let mut threads = self.0.threads.lock().unwrap_or_else(PoisonError::into_inner);
        if threads.iter().all(|thread| thread.id() != caller.id()) {
            threads.push(caller);
        }
    }

    /// The view, without touching a counter that other threads share. Load it after a batch of
    /// queries has arrived, and drop it before waiting for the next.
    pub(crate) fn load(&self) -> Guard<Arc<View>> {
        self.0.view.load()
    }
}
