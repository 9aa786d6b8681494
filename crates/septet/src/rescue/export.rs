//! `rescue export`: a backup of all that one survivor holds, with the updates that were never sealed.

use super::{
    survivor::{ESTATE, Survivor},
    testimony,
};
use crate::{export, paths, process::say, staging::Staging};
use anyhow::{Context, Result};
use septet_client::Fetched;
use septet_warden::files;
use septet_zone::{Claim, Seal, Snapshot, seal};
use std::path::Path;

pub fn run(survivor: &Survivor, out: &Path) -> Result<()> {
    paths::ensure_free(out)?;
    let (origin, testified) = (&survivor.cluster.origin, survivor.testified_version()?);
    let estate = match files::exists(&survivor.path(ESTATE))? {
        true => survivor.estate()?,
        false => testimony::own_estate(survivor, &testified)?,
    };
    // Another survivor may have renewed a later estate, and have given this one a copy.
    let renewed = files::exists(&survivor.version_file())?.then(|| survivor.renewed_version());
    let renewed = renewed.and_then(Result::ok);
    let renewed = renewed.filter(|it| it.seal().claim.revision().is_after(estate.revision()));
    let state = renewed.as_ref().map_or(estate.state(), |it| it.state());

    let (root, revision) =
        (seal::root(&state.zone.root(), &state.books.root()), state.revision(origin));
    let (height, time_ms) = (state.height(), state.progress.time_ms);
    let claim = Claim { root, height, time_ms, serial: revision.serial, ..testified.seal().claim };
    let unsigned = Seal { claim, signature: [0; 64] };
    let snapshot = Snapshot::new(origin.clone(), estate.key(), state.zone.clone(), unsigned);
    let zone = Fetched::of_state(snapshot, state).context("its books are damaged")?;
    let written = Staging::beside(out).and_then(|it| export::write_backup(&zone, false, it));
    written.with_context(|| export::cannot_write(out))?;
    say(format_args!(
        "{} has serial {revision}. Other survivors may hold later updates. Import it, and do not \
         serve it: some of its signatures are void",
        out.display()
    ));
    Ok(())
}
