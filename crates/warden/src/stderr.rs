//! Standard error for a process that must go on when its reader does not.

use std::{
    io::{self, Write},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::Duration,
};

const MAX_QUEUED_WRITES: usize = 256;
/// A caller waits this long for its line, so that a process's last words are written before it ends.
const PATIENCE: Duration = Duration::from_millis(250);

/// Some bytes, and who waits for them to be written.
type Queued = (Vec<u8>, SyncSender<()>);

static QUEUE: OnceLock<SyncSender<Queued>> = OnceLock::new();
/// A caller has waited in vain, and no other waits until the queue is empty.
static IS_STALLED: AtomicBool = AtomicBool::new(false);

/// Writes to standard error: directly, until [`Self::never_block`] is called.
pub struct Stderr;

impl Stderr {
    /// From now on a thread writes, through a bounded queue that drops what does not fit.
    pub fn never_block() {
        QUEUE.get_or_init(|| {
            let (queue, queued) = mpsc::sync_channel(MAX_QUEUED_WRITES);
            thread::spawn(move || write_each(&queued));
            queue
        });
    }
}

fn write_each(queued: &Receiver<Queued>) {
    let wait = |_| {
        IS_STALLED.store(false, Relaxed);
        queued.recv()
    };
    while let Ok((bytes, done)) = queued.try_recv().or_else(wait) {
        let _ = io::stderr().write_all(&bytes);
        let _ = done.send(());
    }
}

impl Write for Stderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else {
            return io::stderr().write_all(bytes).map(|()| bytes.len());
        };
        let (done, written) = mpsc::sync_channel(1);
        if queue.try_send((bytes.into(), done)).is_ok()
            && !IS_STALLED.load(Relaxed)
            && written.recv_timeout(PATIENCE).is_err()
        {
            IS_STALLED.store(true, Relaxed);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
