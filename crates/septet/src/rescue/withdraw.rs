//! `rescue withdraw`: a site leaves its cluster for good, and testifies.
//!
//! Rule: a site testifies only after it has left. Once f + 1 have, the others are too few to
//! finalize a block, so nothing can be saved that the testimonies lack.
//!
//! Rule: a replica may have been broken into, so what it wrote is parsed only by a child process
//! that is confined as a replica is. The parent, which loads the site key, signs the child's
//! output as plain bytes.

use super::{
    bundle,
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
use nix::unistd::{setgid, setgroups, setuid};
use septet_replica::remains::Remains;
use septet_warden::{SiteKey, files, tether};
use std::{
    fs::File,
    io::{self, Seek, Write},
    os::fd::AsFd,
    path::Path,
};

pub fn run(dir: &Path, out: &Path, losses: &Losses) -> Result<()> {
    paths::ensure_free(out)?;
    let survivor = Survivor::before_withdrawal(dir)?;
    let Survivor { folder, config, .. } = &survivor;
    let key = SiteKey::load_checked(folder)?;
    survivor.check_steps()?;
    if !folder.has_withdrawn()? {
        // A withdrawal cannot be undone, and is of no use without a signed testimony.
        key.test()?;
        let _lock = folder.lock()?;
        // An old copy may lie under the mount point, and a testimony is given only once.
        septet_warden::check_volumes(folder)?;
        store_testimony(&survivor, losses)?;
        folder.withdraw()?;
        survivor.note_step();
    }
    let path = survivor.path(TESTIMONY);
    let mut stored =
        File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let signature = key.sign(&testimony::digest(&mut stored)?)?;
    stored.rewind()?;
    files::write_with(out, |file| io::copy(&mut stored, file).and(file.write_all(&signature)))?;
    say(format_args!("site {} has withdrawn", config.id));
    say("next: start the site, which then only serves; send the testimony to every other survivor");
    Ok(())
}

/// Has a child process [`examine`] the site, and stores what that prints.
fn store_testimony(survivor: &Survivor, Losses { lost, hostile }: &Losses) -> Result<()> {
    let mut command = tether::command(Path::new("/proc/self/exe"));
    command.args(["rescue", "examine", "--dir"]).arg(survivor.folder.path());
    for (option, sites) in [("--lost", lost), ("--hostile", hostile)] {
        command.args(sites.iter().map(|site| format!("{option}={site}")));
    }
    files::create_private_dir(&survivor.path(""))?;
    let mut has_refused = false;
    let written = files::write_with(&survivor.path(TESTIMONY), |file| {
        has_refused = !command.stdout(file.try_clone()?).status()?.success();
        if has_refused { Err(io::ErrorKind::Other.into()) } else { Ok(()) }
    });
    ensure!(!has_refused, "site {} has not withdrawn: start its warden again", survivor.config.id);
    written
}

/// The child's part: checks that withdrawing is safe, and prints the unsigned testimony.
/// Without `losses` it only reads the folder, for a [salvage](super::salvage).
pub fn examine(dir: &Path, losses: Option<&Losses>) -> Result<()> {
    let survivor = Survivor::before_withdrawal(dir)?;
    let check_disk = losses.map(|_| survivor.disk_check());
    let Survivor { folder, config, cluster } = survivor;
    if let Some((user, group)) = files::other_owner(folder.path())? {
        let became = setgroups(&[]).and_then(|()| setgid(group)).and_then(|()| setuid(user));
        became.with_context(|| format!("cannot become user {user}, who owns the site"))?;
    }
    // No thread has been started yet, so this binds them all.
    for gap in septet_warden::confine_to(&[folder.data_dir()], &[])? {
        note(format_args!("warning: {}", gap.warning()));
    }
    let remains = Remains::read(&cluster, &folder.data_dir())?;
    check_disk.map_or(Ok(()), |check| check(&remains))?;
    let Remains { version, blocks, certificates, .. } = remains;
    let version = version.filter(|version| version.seal().claim.whole);
    let version = version.context("this site holds no sealed zone, and so is no survivor")?;
    if let Some(losses) = losses {
        safety::check_withdrawal(&cluster, &version.state().affairs.roster, config.id, losses)?;
        note(format_args!(
            "without sites {}, this one holds serial {} at height {}, and {} later blocks",
            list(&[&losses.lost[..], &losses.hostile].concat()),
            version.seal().claim.serial,
            version.height(),
            blocks.len()
        ));
    }
    let (site, summary) = (config.id, version.summary());
    let testimony = Testimony { cluster: cluster.id, site, summary, blocks, certificates };
    let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    Ok(bundle::write_to(&mut out, TESTIMONY, &testimony, version.state())?)
}
