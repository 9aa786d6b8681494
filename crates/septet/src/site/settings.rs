//! What the commands do and say about a machine's settings.

use crate::process::note;
use septet_warden::{ClockSettings, Config};
use std::net::{SocketAddr, UdpSocket};

/// Tries the clock of `who`, and says what an answer costs with it.
pub(crate) fn tell_clock(who: &str, clock: ClockSettings) {
    if clock.is_trial && clock.timekeeper.is_none() && !clock.has_missed_a_pause {
        return;
    }
    let (status, advice) = clock.test();
    note(format_args!("note: {who} {status}"));
    advice.inspect(|advice| note(format_args!("warning: {advice}")));
}

/// The settings of a `new` machine that replaces an `old` one. It names each that it leaves behind.
///
/// Rule: the pattern has no `..`, so that a new setting cannot be forgotten.
#[rustfmt::skip]
pub(super) fn carry_over(new: Config, old: Config) -> Config {
    let Config {
        workers, export_to, serve_stale, transfer_mb_per_s, memory_mb, stop_first, dns, mut mirrors,
        dns_listen, dns_redirected, never_paused, allow_no_sandbox, binary, peer_listen: old_host,
        format: _, id: _, http_listen: _, timekeeper: _, witness: _, no_witness: _,
    } = old;
    let is_here = |at: &SocketAddr| UdpSocket::bind((at.ip(), 0)).is_ok();
    let further = dns_listen.into_iter().filter(|at| at.ip() != old_host && !new.dns_listen.contains(at));
    let (further, absent): (Vec<_>, Vec<_>) = further.partition(|at| !at.ip().is_unspecified() && is_here(at));
    let left = [
        ("never_paused = true", never_paused == Some(true) && new.never_paused.is_none()),
        ("allow_no_sandbox", allow_no_sandbox.is_some()),
        ("binary", binary.is_some()),
        ("dns_redirected", dns_redirected),
    ];
    let left = left.into_iter().filter(|it| it.1).map(|it| it.0.to_owned());
    for setting in left.chain(absent.iter().map(|at| format!("{at} in dns_listen"))) {
        note(format_args!("warning: {setting} described the old machine: set it again if it fits this one"));
    }
    if let Some(mirrors) = mirrors.as_mut().filter(|it| !is_here(&it.listen)) {
        mirrors.listen.set_ip(new.peer_listen);
        note(format_args!("warning: set replica = \"{}\" in each mirror's mirror.toml", mirrors.listen));
    }
    Config {
        dns_listen: [new.dns_listen, further].concat(),
        never_paused: new.never_paused.or(never_paused.filter(|it| !it)),
        workers, export_to, serve_stale, transfer_mb_per_s, memory_mb, stop_first, dns, mirrors,
        ..new
    }
}
