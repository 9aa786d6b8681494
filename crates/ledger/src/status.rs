//! What a replica says of itself on its HTTP port. Nothing here is authenticated.

use crate::{CannotVote, Level, Problem, Protocol, Settings, Site};
use serde::{Deserialize, Serialize};

/// One replica's report. Missing fields get defaults, so that `septet status` can name a site of another release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// Its site.
    pub id: Site,
    /// Its incarnation.
    pub incarnation: u64,
    /// The version of its program.
    pub release: Option<String>,
    /// The highest level that its release knows.
    pub max_level: Level,
    /// What its release speaks to other sites.
    #[serde(rename = "protocols")]
    pub protocol: Protocol,
    /// The cluster's level, as far as it has executed the log.
    pub level: Level,
    /// What it is doing.
    pub state: Phase,
    /// The serial of the version that it serves.
    pub serial: Option<u32>,
    /// How many versions up to that one have changed the zone since the serial rose.
    pub pending_versions: u32,
    /// The serial period in force, or 0 if it is off.
    pub serial_period_ms: u32,
    /// Whether it can answer unmarked without asking its peers.
    pub has_lease: bool,
    /// How it rules out that its machine was paused.
    pub clock: Option<crate::ClockStatus>,
    /// Whether it gives marked answers: it knows of an outage, or has been told to serve anyway.
    pub is_in_outage: bool,
    /// Whether it also refuses queries for the SOA, since a higher serial may have been shown.
    pub is_serial_in_doubt: bool,
    /// Whether its denials then go without an SOA, which some resolvers reject.
    pub denials_lack_soa: bool,
    /// Whether the site has left its cluster for a rescue, and only answers queries.
    pub has_withdrawn: bool,
    /// It has held no lease since it started, and no witness or administrator vouches for its disk.
    pub is_disk_unconfirmed: bool,
    /// Why it cannot vote, if it cannot.
    pub cannot_vote: Option<CannotVote>,
    /// What it or its warden has found wrong at its site.
    pub problems: Vec<Problem>,
    /// The height of its newest stored version.
    pub height: u64,
    /// Zero until the key is made.
    pub key_period: u64,
    /// The keys that sign the zone, as of the last block that it has executed.
    pub keys: Option<crate::keys::KeysReport>,
    /// How much of the zone a new key has signed, from 0 to 1, until that is all of it.
    pub rollover: Option<f64>,
    /// The steady time of that block.
    pub steady_ms: u64,
    /// The cluster key as a DNSKEY record, once it is made.
    pub dnskey: Option<String>,
    /// How far the first signing or a transfer has come, from 0 to 1.
    pub progress: Option<f64>,
    /// How far an urgent renewal of the signatures has come, from 0 to 1, while there is one.
    pub renewal: Option<f64>,
    /// No signature of the zone expires before this Unix time.
    pub earliest_expiry_s: Option<u64>,
    /// Its wall clock, since 1970.
    pub date_ms: Option<u64>,
    /// The date of the last block that it has executed.
    pub log_date_ms: Option<u64>,
    /// How far that date has jumped ahead of the one that the uptimes give. Zero if they agree.
    pub date_jump_ms: i64,
    /// The log's [odometer](crate::Clock::odometer_s), which an order to take the date back names.
    pub odometer_s: Option<u64>,
    /// How far its wall clock is ahead of the log's date, if it has seen the log move.
    pub skew_ms: Option<i64>,
    /// The site that proposes the blocks, as of the last one that it has executed. An old level has none.
    pub chair: Option<Site>,
    /// The site that proposes one block if that chair fails.
    pub deputy: Option<Site>,
    /// The sites that are benched, since they have failed as the chair.
    pub not_leading: Vec<Site>,
    /// The sites that it does not hear.
    pub silent: Vec<Site>,
    /// The median of the last few seconds' round trips to each site that it hears.
    pub round_trips_ms: std::collections::BTreeMap<Site, u16>,
    /// Those of its genesis.
    pub settings: Option<Settings>,
    /// The longest that an update takes between handovers under attack, by those settings.
    pub bound_ms: Option<u64>,
    /// The same, if all sites were as far apart as the farthest of `round_trips_ms`.
    pub measured_bound_ms: Option<u64>,
    /// The incarnation in force at each site, in order.
    pub roster: Vec<u64>,
    /// The sites whose next incarnation has its ticket on the log, and awaits a resharing.
    pub waiting: Vec<Site>,
    /// The site whose replacement has been ordered, and whose new machine has not taken over.
    pub replacing: Option<Site>,
    /// How long an RRSIG is valid.
    pub signature_lifetime_s: u32,
    /// Whether operators have frozen updates.
    pub frozen: bool,
    /// How many keys the deletion brake has [refused lately](crate::State::braked).
    pub braked_keys: u32,
    /// How many keys have [made a mass change lately](crate::State::mass_changers), or were refused one.
    pub mass_changing_keys: u32,
    /// The Unix time at which this incarnation made its keys.
    pub born_s: Option<u64>,
    /// How far its warden has come with its successor, if there is one.
    pub recovery: Option<String>,
    /// The size of its newest stored version, both zone and books. A zone in segments counts as it lies there.
    pub state_bytes: u64,
    /// The room that is left on the disk of its data.
    pub disk_free_bytes: Option<u64>,
    /// The names in that version's zone.
    pub names: u64,
    /// How much of `memory_mb` its state needs.
    pub memory_percent: u64,
    /// All that it has received from its peers' transfer ports since it started.
    pub transferred_bytes: u64,
    /// How often it has caught each site lying.
    pub lies: std::collections::BTreeMap<Site, u64>,
    /// How often false data has come from each site's address, or its link was flooded. Whoever is
    /// on the path can bring that about.
    pub suspicions: std::collections::BTreeMap<Site, u64>,
    /// How often a transfer of its own has gone on without each site.
    pub passed_over: std::collections::BTreeMap<Site, u64>,
    /// The mirrors that it admits.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<crate::MirrorStatus>,
    /// The stock secondaries that it or its mirrors have served.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub secondaries: Vec<crate::SecondaryStatus>,
    /// How many of the secondaries in its own `notify` do not reply to it, or keep another zone.
    pub failing_secondaries: u8,
    /// It is hidden, and answers no query from the address that has asked for this report.
    pub is_hidden_from_asker: bool,
    /// It exports nothing to that address.
    pub is_asker_a_stranger: bool,
    /// The replies that its rate limit has dropped or truncated in the last one to two minutes.
    pub rate_limited: u32,
    /// For the plots of the status page.
    pub traffic: Traffic,
}

/// Totals since a replica's process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    /// Queries that it has taken.
    pub queries: u64,
    /// Updates in the blocks that it has executed.
    pub updates: u64,
    /// Bytes in the messages that it has received from peers, without the links' framing.
    pub peer_bytes: u64,
    /// Updates that clients handed to it, and that it has timed.
    pub timed: u64,
    /// The time that those have spent in each stage.
    pub stage_seconds: [f64; 9],
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// Reading its disk.
    #[default]
    Starting,
    /// Making the zone key with its peers.
    MakingKey,
    /// Signing the zone for the first time.
    Signing,
    /// Fetching what it missed.
    CatchingUp,
    /// Answering queries and taking updates.
    Serving,
    /// Out of reach of a quorum: it refuses queries unless it is in an outage, and updates wait.
    CutOff,
}

impl Status {
    /// Whether the site votes only for deletions, since the zone needs all of its memory.
    pub fn is_out_of_memory(&self) -> bool {
        self.memory_percent >= 100
    }

    /// At its peak a replica needs at most about so many percent of `state_bytes`.
    pub const PEAK_MEMORY_PERCENT: u64 = 160;
}

impl Phase {
    /// Every one.
    pub const ALL: [Self; 6] = [
        Self::Starting,
        Self::MakingKey,
        Self::Signing,
        Self::CatchingUp,
        Self::Serving,
        Self::CutOff,
    ];
}

/// As in JSON.
impl std::fmt::Display for Phase {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}
