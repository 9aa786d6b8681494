//! `septet replica`: the process that a warden starts, with the site's sockets already open.

use crate::process;
use anyhow::{Context, Result};
use clap::Parser as _;
use septet_ledger::{ClockWay, Level, Watermark, handover::Report};
use septet_protocol::outage::Policy;
use septet_replica::{
    Conduct, Recalled,
    process::{FeedPort, PeerPorts, Setup, understudy},
};
use septet_server::{Sockets, late_binding::LateBinder};
use septet_warden::{Folder, Handout};
use std::{io, num::NonZeroU64, path::PathBuf, sync::Arc};

const MEGABYTE: NonZeroU64 = NonZeroU64::new(1_000_000).unwrap();

/// What a warden tells its replica.
#[derive(Debug, clap::Args)]
#[group(id = "replica")]
pub struct Options {
    /// The site's folder
    #[arg(long)]
    pub dir: PathBuf,
    /// Which incarnation to run
    #[arg(long)]
    pub incarnation: u64,
    /// It has no ticket yet, and may make its keys
    #[arg(long)]
    pub new: bool,
    /// The site's folders are not all there, so it only answers queries
    #[arg(long)]
    pub stand_in: bool,
    /// Run no incarnation, and only report when the log has been moving for a while
    #[arg(long)]
    pub scout: bool,
    /// As a scout, report all the time whether the log moves, and whether it needs this site
    #[arg(long, requires = "scout")]
    pub watch: bool,
    /// Another data folder of the site, from which it may inherit a version
    #[arg(long = "source")]
    pub sources: Vec<PathBuf>,
    /// The only TCP ports that it may call
    #[arg(long, value_delimiter = ',')]
    pub calls: Option<Vec<u16>>,
    /// The date and the uptime at which the warden was started with `--confirm-date`
    #[arg(long, value_name = "MS@MS")]
    pub confirmed: Option<septet_replica::Confirmation>,
    /// Load the zone beside the incarnation's running process, and wait for the warden's cue
    #[arg(long)]
    pub understudy: bool,
    #[command(flatten)]
    facts: Facts,
    /// A replica of the site has missed a pause, whether or not the site's folder says so yet
    #[arg(long)]
    pub missed_pause: bool,
    /// For the lab's hostile sites, which take their cues from a file.
    #[arg(skip)]
    pub unconfined: bool,
}

/// What holds when the incarnation's last process has ended. An understudy hears it with its cue.
#[derive(Debug, clap::Parser)]
#[command(no_binary_name = true, about = None, long_about = None)]
struct Facts {
    /// The uptime since which the warden has run without a pause
    #[arg(long, value_name = "MS")]
    awake_since: Option<u64>,
    /// An uptime after which the warden's scout has seen a quorum of other sites seal
    #[arg(long, value_name = "MS")]
    quorum_seen: Option<u64>,
    /// What the site's witness remembers of this incarnation
    #[arg(long, value_name = "HEX")]
    watermark: Option<String>,
    /// The site names a witness, which has shown no record of this incarnation
    #[arg(long)]
    unwitnessed: bool,
    /// It was given one when the site joined
    #[arg(long)]
    witness_lost: bool,
    /// No record of this incarnation has been written to the site's witness yet
    #[arg(long)]
    witness_unwritten: bool,
    /// The site's administrator has confirmed its disk since this incarnation's last lease
    #[arg(long)]
    witness_waived: bool,
    /// The height of a version that the site's witness has seen it store
    #[arg(long, default_value_t = 0)]
    witnessed_height: u64,
}

fn parse_watermark(text: &str) -> Result<Watermark> {
    Watermark::decode(&hex::decode(text)?).context("that is no watermark")
}

/// Runs a replica until its warden is gone, or until it fails.
pub fn run(options: Options, conduct: Arc<dyn Conduct>) -> Result<()> {
    if options.scout {
        return crate::scout::run(options.watch);
    }
    let (dns, http) = Sockets::inherit()?;
    process::log_to_stderr();
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let (folder, handout) = (Folder::new(options.dir), Handout::receive(io::stdin().lock())?);
    let ports = handout.peer_ports(options.incarnation);
    let binder = LateBinder::inherit();
    // A predecessor may still hold the ports. Without a report, the warden would blame this executable.
    let peer_ports = PeerPorts::bind_by(binder.as_ref(), handout.config.peer_listen, &ports)
        .inspect_err(|_| drop(crate::scout::report(&Report::Started(Level::NEWEST))))?;
    let (cluster, Handout { config, replaced, predecessors, .. }) = (handout.cluster()?, handout);
    let memory_bytes = septet_warden::memory_bytes(&config)?;
    let mirrors = config
        .mirrors
        .clone()
        .map(|it| (FeedPort::bind(binder.as_ref(), it.listen, options.incarnation), it.admit));
    drop(binder);
    if mirrors.as_ref().is_some_and(|(feed, _)| feed.port.descriptors().is_empty()) {
        crate::scout::report(&Report::NoFeedPort)?;
    }
    // The sandbox forbids that question.
    let synchronized =
        septet_server::is_clock_synchronized().then(|| septet_replica::Confirmation {
            date_ms: septet_protocol::timing::as_ms(std::time::SystemTime::now()),
            uptime_ms: septet_server::since_boot().as_millis() as u64,
        });
    let mut clock = config.clock(&folder, &cluster.genesis.sites);
    clock.has_missed_a_pause |= options.missed_pause;
    let (has_missed_a_pause, clock) = (clock.has_missed_a_pause, clock.open());
    let mut gaps = Vec::new();
    // Rule: no thread has been started yet, so this binds them all.
    if !options.unconfined {
        septet_warden::limit_resources(&config)?;
        let (sources, mut listeners) = (&options.sources, peer_ports.descriptors());
        listeners.extend(mirrors.iter().flat_map(|(feed, _)| feed.port.descriptors()));
        let (number, calls) = (options.incarnation, options.calls.as_deref());
        gaps = septet_warden::confine_with_calls(&folder, number, sources, &listeners, calls)?;
        gaps.iter().for_each(|gap| tracing::warn!("{}", gap.warning()));
    }
    let mut segments = septet_server::shared_file::inherit_channel()
        .filter(|_| septet_warden::obstacle_to_segments(&gaps, memory_bytes).is_none());
    let (mut head_start, mut facts) = (None, options.facts);
    if options.understudy {
        let own = (&*folder.data_dir(), options.incarnation);
        let (read, cue) = understudy::wait_for_cue(
            (&cluster, config.id),
            own,
            segments.take(),
            &config.dns,
            conduct.clone(),
        )?;
        (head_start, facts) = (Some(read), Facts::try_parse_from(cue)?);
    }
    let may_be_paused = clock.0 != ClockWay::NeverPaused;
    septet_replica::process::run(Setup {
        replaced,
        predecessors,
        cluster,
        site: config.id,
        incarnation: options.incarnation,
        is_new: options.new,
        stands_in: options.stand_in,
        transfer_bytes_per_s: config.transfer_mb_per_s.map(|mb| MEGABYTE.saturating_mul(mb.into())),
        memory_bytes,
        data_dir: folder.data_dir(),
        sources: options.sources,
        segments,
        head_start,
        archive: septet_server::shared_file::inherit_named(septet_server::shared_file::ARCHIVE),
        secrets_dir: folder.secrets_dir(),
        listen: config.peer_listen,
        peer_ports,
        mirrors,
        export_to: config.export_to,
        policy: Policy {
            serve_stale: config.serve_stale,
            witnessed_height: facts.witnessed_height,
            may_be_paused,
        },
        clock,
        has_missed_a_pause,
        dns,
        dns_settings: config.dns,
        http,
        confirmation: options.confirmed,
        synchronized,
        awake_since: facts.awake_since.map(std::time::Duration::from_millis),
        quorum_seen: facts.quorum_seen.map(std::time::Duration::from_millis),
        witness: Recalled {
            watermark: facts.watermark.as_deref().map(parse_watermark).transpose()?,
            is_unknown: facts.unwitnessed,
            is_lost: facts.witness_lost,
            is_unwritten: facts.witness_unwritten,
            is_waived: facts.witness_waived,
        },
        conduct,
    })
}
