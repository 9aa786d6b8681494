//! Text as editors save it: a byte order mark is dropped, and UTF-16 becomes UTF-8. Other bytes pass
//! as they are.

use encoding_rs_io::DecodeReaderBytesBuilder;
use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};
use zeroize::Zeroizing;

fn decoder() -> DecodeReaderBytesBuilder {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).clone()
}

/// Decodes a stream.
pub fn decoded(input: impl Read) -> impl Read {
    decoder().build(input)
}

/// Decodes a small file. If that holds a key, the result is its only copy on the heap.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let (mut buffer, mut text) = (Zeroizing::new([0; 1024]), Vec::with_capacity(4096));
    decoder().build_with_buffer(File::open(path)?, &mut buffer[..])?.read_to_end(&mut text)?;
    Ok(text)
}

/// As [`read`], but fails on any other encoding.
pub fn read_to_string(path: &Path) -> io::Result<String> {
    String::from_utf8(read(path)?)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "it is neither UTF-8 nor UTF-16"))
}
