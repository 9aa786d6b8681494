//! `rescue withdraw`: a site leaves its cluster for good, and testifies.
//!
//! Rule: a site testifies only after it has left. Once f + 1 have, the others are too few to
//! finalize a block, so nothing can be saved that the testimonies lack.
//!
//! A site that is running withdraws before it is stopped. Its replica then pledges for good, so that
//! the other survivors keep the three pledges that they need to answer.
//!
//! Rule: a replica may have been broken into, so what it wrote is parsed only by a child process
//! that is confined as a replica is. The parent, which loads the site key, signs the child's
//! output as plain bytes.
//!
//! Rule: a withdrawal does not end a long absence, in which others may have founded a new cluster.
//!
//! Rule: a sound share is enough to take part. If the site key is lost, as with a dead token, the keys
//! that lie beside the share sign in its place.

use super::{
    bundle,
    completeness::{Caveats, Disk},
    safety::{self, Losses},
    survivor::Survivor,
    testimony::{self, TESTIMONY, Testimony},
};
use crate::{
    paths,
    process::{note, say},
    text::list,
};
use anyhow::{Context, Result, ensure};
use ed25519_dalek::{Signer, SigningKey};
use nix::unistd::{setgid, setgroups, setuid};
use septet_client::ReplicaEntry;
use septet_ledger::Settings;
use septet_protocol::Timing;
use septet_replica::{
    process::{newest_version, presence},
    remains::{self, Notes, Remains},
};
use septet_warden::{Folder, SiteKey, control::Request, files, tether};
use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    os::fd::AsFd,
    path::Path,
    process::Command,
};

const NO_SURVIVOR: &str = "this site holds no sealed zone, and so is no survivor";

pub fn run(dir: &Path, out: &Path, losses: &Losses) -> Result<()> {
    paths::ensure_free(out)?;
    let survivor = Survivor::before_withdrawal(dir)?;
    let Survivor { folder, config, .. } = &survivor;
    let key = match SiteKey::load(folder) {
        // Another's key is no lost one. It may show that this is the wrong folder, or a replaced machine.
        Ok(_) => SiteKey::load_checked(folder).map(|key| key.test().map(|_| key))?,
        lost => lost,
    };
    let is_repeated = losses.old_disk && survivor.lacks_withdrawal()?;
    if !is_repeated {
        survivor.check_steps()?;
    }
    let mut next = "start";
    let is_first =
        is_repeated || !folder.has_withdrawn()? || !files::exists(&survivor.path(TESTIMONY))?;
    if is_first {
        // A withdrawal cannot be undone, and is of no use without a signed testimony.
        key.as_ref().map(drop).or_else(|why| identities(folder, why).map(drop))?;
        // An old copy may lie under the mount point, and a testimony is given only once.
        septet_warden::check_volumes(folder)?;
        let lock = folder.lock();
        if let Err(in_use) = &lock {
            ensure!(withdraw_while_running(&survivor, losses)?, "{in_use:#}");
            next = "restart";
        }
        let active = folder.incarnation().map(|it| folder.data_dir().join(it.to_string()));
        let was_present = active.is_ok_and(|it| presence::has_just_run(&it));
        store_testimony(&survivor, losses)?;
        folder.withdraw()?;
        if was_present {
            files::write(&survivor.path(presence::FILE), presence::stamp())?;
        }
        if is_repeated {
            survivor.take_over_steps()?;
            note(
                "warning: this site has withdrawn before, from another folder. If that rescue has \
                 founded a cluster or renewed signatures, this one takes the zone back",
            );
        } else {
            survivor.note_step();
        }
    }
    let path = survivor.path(TESTIMONY);
    let mut stored =
        File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut hasher = testimony::hasher();
    hasher.update_reader(&mut stored)?;
    let mut signatures = Vec::new();
    match &key {
        Ok(key) => {
            signatures.extend(key.sign(hasher.finalize().as_bytes())?);
            if let Err(error) = super::mirrors::store_warrant(&survivor, key) {
                note(format_args!(
                    "warning: {error:#}; until this is run again, no mirror is served"
                ));
            }
        }
        Err(why) => {
            for identity in identities(folder, why)? {
                let signature = identity.sign(hasher.finalize().as_bytes()).to_bytes();
                hasher.update(&signature);
                signatures.extend(signature);
            }
            note(format_args!(
                "warning: {why:#}; so the replica's key has signed the testimony. Until this is run \
                 again with the site key, no mirror is served"
            ));
        }
    }
    stored.rewind()?;
    files::write_with(out, |file| io::copy(&mut stored, file).and(file.write_all(&signatures)))?;
    say(format_args!("site {} has withdrawn", config.id));
    say(format_args!(
        "next: {next} the site, which then only serves; send the testimony to every other survivor"
    ));
    if !presence::has_just_run(&survivor.path("")) {
        say(
            "it was down for over a minute, and so will refuse all queries: if no new cluster has \
             served, run `septet site confirm-disk` once it runs. If its disk may have been \
             restored, settle first",
        );
    }
    Ok(())
}

/// The keys that sign if the site key does not, for the reason `why`. Only the estate will show which
/// of them is in force.
fn identities(folder: &Folder, why: &anyhow::Error) -> Result<Vec<SigningKey>> {
    let _owner = files::AsOwner::of(folder.path())?;
    let mut keys = remains::identities(&folder.secrets_dir());
    ensure!(!keys.is_empty(), "{why:#}");
    keys.truncate(testimony::MAX_SIGNATURES);
    Ok(keys)
}

/// Has the warden note the withdrawal, and then stop its replica. False if no warden runs.
fn withdraw_while_running(survivor: &Survivor, losses: &Losses) -> Result<bool> {
    let Survivor { folder, config, cluster } = survivor;
    let is_safe =
        || anyhow::Ok(examination(survivor, losses).arg("--only-check").status()?.success());
    ensure!(folder.has_withdrawn()? || is_safe()?, "site {} has not withdrawn", config.id);
    // A replica that lies about its table could as well withhold its pledge.
    let own =
        ReplicaEntry::remote(config.id, config.http_listen.ip(), 0, config.http_listen.port());
    let founded = cluster.genesis.settings;
    let delays = septet_client::status_of(&own).and_then(|it| Some(it.settings?.delays));
    let delays = delays.filter(|it| it.check(cluster.genesis.sites.len()).is_ok());
    let in_force = Settings { delays: delays.unwrap_or(founded.delays), ..founded };
    if Request::Withdraw.send(folder, &mut |_, _| {})?.is_none() {
        return Ok(false);
    }
    // Its peers ask for a pledge many times in this.
    std::thread::sleep(Timing::new(&in_force).silence);
    Ok(Request::Stop.send(folder, &mut |_, _| {})?.is_some())
}

fn examination(survivor: &Survivor, Losses { lost, hostile, old_disk }: &Losses) -> Command {
    let mut command = tether::command(Path::new("/proc/self/exe"));
    command.args(["rescue", "examine", "--dir"]).arg(survivor.folder.path());
    for (option, sites) in [("--lost", lost), ("--hostile", hostile)] {
        command.args(sites.iter().map(|site| format!("{option}={site}")));
    }
    command.args(old_disk.then_some("--old-disk"));
    command
}

/// Has a child process [`examine`] the site, and stores what that prints.
fn store_testimony(survivor: &Survivor, losses: &Losses) -> Result<()> {
    let (mut command, has_withdrawn) =
        (examination(survivor, losses), survivor.folder.has_withdrawn()?);
    files::create_private_dir(&survivor.path(""))?;
    let mut has_refused = false;
    let written = files::write_with(&survivor.path(TESTIMONY), |file| {
        has_refused = !command.stdout(file.try_clone()?).status()?.success();
        if has_refused { Err(io::ErrorKind::Other.into()) } else { Ok(()) }
    });
    let advice = match has_withdrawn {
        true => "has withdrawn, and has no testimony yet: run this again",
        false => "has not withdrawn: start its warden again",
    };
    ensure!(!has_refused, "site {} {advice}", survivor.config.id);
    written
}

/// The child's part: checks that withdrawing is safe, and prints the unsigned testimony.
/// Without `losses` it only reads the folder, for a [salvage](super::salvage).
pub fn examine(dir: &Path, losses: Option<&Losses>) -> Result<()> {
    let survivor = Survivor::before_withdrawal(dir)?;
    let check_disk = losses.map(|it| survivor.disk_check(it.old_disk)).transpose()?;
    let Survivor { folder, config, cluster } = survivor;
    let (has_withdrawn, strays) = (folder.has_withdrawn()?, folder.stray_numbers());
    become_owner(&folder)?;
    let notes = Notes::read(&folder.secrets_dir());
    confine(&folder)?;
    let remains = Remains::read(&cluster, &folder.data_dir(), &strays, &notes)?;
    for rival in &remains.rivals {
        note(format_args!(
            "warning: {} is left out, since it holds a history that this site has left in a rollback",
            rival.display()
        ));
    }
    let disk = check_disk.map_or(Ok(Disk::Unconfirmed), |check| check(&remains))?;
    if disk == Disk::Lacking {
        note(
            "warning: this site's disk is old or damaged, so its testimony may lack saved updates",
        );
    }
    let Remains { version, blocks, certificates, .. } = remains;
    let version = version.filter(|version| version.seal().claim.whole);
    let version = version.context(NO_SURVIVOR)?;
    if let Some(losses) = losses.filter(|_| !has_withdrawn) {
        safety::check_withdrawal(&cluster, &version.state().affairs.roster, config.id, losses)?;
        note(format_args!(
            "without sites {}, this one holds serial {} at height {}, and {} later blocks",
            list(&[&losses.lost[..], &losses.hostile].concat()),
            version.seal().claim.revision(),
            version.height(),
            blocks.len()
        ));
    }
    let (site, summary) = (config.id, version.summary());
    let testimony = Testimony { cluster: cluster.id, site, summary, blocks, certificates };
    let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    bundle::write_to(&mut out, TESTIMONY, &testimony, version.state())?;
    let caveats = Caveats::new(disk, losses.map(|it| it.hostile.clone()).unwrap_or_default());
    Ok(borsh::to_writer(out, &(&version.state().recent_soas, caveats))?)
}

/// The child's part while the replica still runs: only checks that withdrawing is safe.
pub fn check(dir: &Path, losses: &Losses) -> Result<()> {
    let Survivor { folder, config, cluster } = Survivor::before_withdrawal(dir)?;
    become_owner(&folder)?;
    confine(&folder)?;
    let folders = fs::read_dir(folder.data_dir())?.flatten().map(|entry| entry.path());
    let version = newest_version(&cluster, folders.collect())?.context(NO_SURVIVOR)?;
    safety::check_withdrawal(&cluster, &version.state().affairs.roster, config.id, losses)
}

fn become_owner(folder: &Folder) -> Result<()> {
    if let Some((user, group)) = files::other_owner(folder.path())? {
        let became = setgroups(&[]).and_then(|()| setgid(group)).and_then(|()| setuid(user));
        became.with_context(|| format!("cannot become user {user}, who owns the site"))?;
    }
    Ok(())
}

fn confine(folder: &Folder) -> Result<()> {
    // No thread has been started yet, so this binds them all.
    for gap in septet_warden::confine_to(&[folder.data_dir()], &[])? {
        note(format_args!("warning: {}", gap.warning()));
    }
    Ok(())
}
