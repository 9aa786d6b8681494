//! Turns the data of one record into the canonical wire form that gets signed (RFC 4034
//! section 6.2). Whether other servers would load it is for `loadable` to say.

use domain::base::iana::Rtype;
use domain::base::name::ParsedName;
use domain::base::rdata::{ComposeRecordData, ParseRecordData, UnknownRecordData};
use domain::base::scan::{Scan, Scanner};
use domain::base::{Serial, Ttl};
use domain::dep::octseq::Parser;
use domain::rdata::{Soa, ZoneRecordData};

use super::Reason;
use super::scan::{FileName, Tokens};
use crate::key::ds_digest_bytes;

/// Fits in an entry even when an export writes every byte as an escape.
const MAX_RDATA_BYTES: usize = 12_000;

type Data = ZoneRecordData<Vec<u8>, FileName>;

/// Reads the rest of the entry into `rdata`, which must be empty.
pub(super) fn read(rtype: Rtype, tokens: &mut Tokens, rdata: &mut Vec<u8>) -> Result<(), Reason> {
    match scan(rtype, tokens)? {
        Data::Unknown(generic) => canonicalise(rtype, generic.data(), rdata)?,
        known => {
            let Ok(()) = known.compose_canonical_rdata(rdata);
        }
    }
    if rdata.len() > MAX_RDATA_BYTES {
        return Err(Reason::Oversized { what: "this record", max_bytes: MAX_RDATA_BYTES });
    }
    if rtype == Rtype::DS { check_digest(rdata) } else { Ok(()) }
}

/// Reads the rest of the entry, and does not judge it. The generic form may spell any bytes.
pub(super) fn scan(rtype: Rtype, tokens: &mut Tokens) -> Result<Data, Reason> {
    let data = match rtype {
        Rtype::SOA if !tokens.is_generic() => scan_soa(tokens)?,
        Rtype::SPF => Data::scan(Rtype::TXT, tokens)?,
        Rtype::SVCB | Rtype::HTTPS if tokens.takes_all_spellings && !tokens.is_generic() => {
            let wire = super::svcb::scan(tokens).map_err(|reason| explain(rtype, reason))?;
            let data = UnknownRecordData::from_octets(rtype, wire);
            Data::Unknown(data.map_err(|_| Reason::syntax("the record is too long"))?)
        }
        _ => Data::scan(rtype, tokens).map_err(|reason| explain(rtype, reason))?,
    };
    tokens.expect_end().map(|()| data)
}

fn explain(rtype: Rtype, reason: Reason) -> Reason {
    match reason {
        Reason::Syntax(why) if why.starts_with("unknown record type") => Reason::Syntax(format!(
            "{rtype} is read only in the generic form of RFC 3597: write `\\# LENGTH HEX`"
        )),
        Reason::Syntax(why) => Reason::Syntax(format!("bad {rtype} record: {why}")),
        other => other,
    }
}

/// Unlike `domain`'s reader, takes units in the timers.
fn scan_soa(tokens: &mut Tokens) -> Result<Data, Reason> {
    let (primary, mailbox) = (tokens.scan_name()?, tokens.scan_name()?);
    let serial = Serial(u32::scan(tokens)?);
    let mut timer = || tokens.scan_seconds().map(Ttl::from_secs);
    Ok(Soa::new(primary, mailbox, serial, timer()?, timer()?, timer()?, timer()?).into())
}

/// The generic form may spell a known type (RFC 3597 section 5), and must then obey its rules.
fn canonicalise(rtype: Rtype, generic: &[u8], rdata: &mut Vec<u8>) -> Result<(), Reason> {
    let invalid = || Reason::Syntax(format!("these bytes are not a valid {rtype} record"));
    let mut parser = Parser::from_ref(generic);
    let data = ZoneRecordData::<&[u8], ParsedName<&[u8]>>::parse_rdata(rtype, &mut parser);
    let Ok(()) = data.ok().flatten().ok_or_else(invalid)?.compose_canonical_rdata(rdata);
    // Any difference but case comes from trailing bytes or a compression pointer.
    let is_sound =
        rdata.eq_ignore_ascii_case(generic) && !(rtype == Rtype::TXT && rdata.is_empty());
    if is_sound { Ok(()) } else { Err(invalid()) }
}

fn check_digest(ds_rdata: &[u8]) -> Result<(), Reason> {
    let fits = match ds_rdata {
        [_, _, _, digest_type, digest @ ..] if !digest.is_empty() => {
            ds_digest_bytes(*digest_type).is_none_or(|bytes| bytes == digest.len())
        }
        _ => false,
    };
    if fits {
        Ok(())
    } else {
        Err(Reason::syntax("the DS digest has the wrong length for its type"))
    }
}
