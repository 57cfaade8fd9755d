//! Text files as editors and shells leave them.

use crate::error::{Error, Problem, Result, about};
use serde::de::DeserializeOwned;
use std::{fs::File, io::Read, path::Path};
use zeroize::Zeroizing;

/// Room for the exported chain of a large committee with a long history.
const MAX_TEXT_BYTES: u64 = 1 << 30;
/// The most that is read as a key or a signature.
pub(crate) const MAX_KEY_BYTES: u64 = 64 << 10;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Reads a UTF-8 file, without its byte order mark. Errors name the file and the cause.
pub fn read_text(path: impl AsRef<Path>) -> Result<String> {
    let path = path.as_ref();
    about(path.display(), || {
        let mut bytes = Vec::new();
        read_bounded(File::open(path)?, MAX_TEXT_BYTES, &mut bytes)?;
        decode(&bytes).map(String::from)
    })
}

/// Reads PEM sections from a file that may have been joined from several. A part may have begun with a
/// byte order mark, or have lacked its last newline, and a parser would then pass over a section in silence.
pub fn read_pem(path: impl AsRef<Path>) -> Result<String> {
    Ok(read_text(path)?.replace('\u{feff}', "").replace("-----BEGIN ", "\n-----BEGIN "))
}

/// Reads what may be a secret. The buffer never grows, so no copy escapes the wipe.
pub(crate) fn read_key_bytes(from: impl Read) -> Result<Zeroizing<Vec<u8>>, Problem> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_KEY_BYTES as usize + 1));
    read_bounded(from, MAX_KEY_BYTES, &mut bytes)?;
    Ok(bytes)
}

fn read_bounded(from: impl Read, limit: u64, into: &mut Vec<u8>) -> Result<(), Problem> {
    let length = from.take(limit + 1).read_to_end(into)?;
    if length as u64 > limit { Err(Problem::TooLarge { limit }) } else { Ok(()) }
}

pub(crate) fn decode(bytes: &[u8]) -> Result<&str, Problem> {
    // With its own mark, or without one and starting in ASCII.
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [_, 0, _, 0, ..] | [0, _, 0, _, ..] = bytes {
        return Err(Problem::Utf16);
    }
    let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    str::from_utf8(bytes).map_err(|error| Problem::NotUtf8 {
        line: bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count(),
    })
}

/// The tokens in the text of a token file, one to a line. Nodes and clients must agree on this.
///
/// Comments and rulers are passed over. To refuse them would fail a reload, and so keep alive the
/// very token that was commented out.
pub fn tokens(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.lines().map(|line| {
        let starts_remark = |(at, _): &(usize, &str)| line[..*at].ends_with(char::is_whitespace);
        line.match_indices('#').find(starts_remark).map_or(line, |(at, _)| &line[..at]).trim()
    });
    let is_comment = |line: &str| ["#", ";", "//"].iter().any(|mark| line.starts_with(mark));
    lines.filter(move |line| line.contains(char::is_alphanumeric) && !is_comment(line))
}

/// Reads a TOML file. An error names the line and the setting, but no value, which may be a secret.
pub fn read_toml<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T> {
    parse_toml(path.as_ref(), &read_text(&path)?)
}

/// The same, for a caller that has the file's text.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        let before = String::from_utf8_lossy(before);
        let is_name = |it: &&str| it.chars().all(|c| c.is_ascii_lowercase() || "_.".contains(c));
        let setting =
            before.rsplit('\n').next().and_then(|line| Some(line.split_once('=')?.0.trim()));
        let setting = setting.filter(is_name).map(|it| format!(" ({it})")).unwrap_or_default();
        let mut message = error.message().to_owned();
        if let Some((first, last)) =
            message.find('"').zip(message.rfind('"')).filter(|it| it.0 < it.1)
        {
            message.replace_range(first + 1..last, "...");
        }
        let (path, line) = (path.display(), before.split('\n').count());
        // The parser takes such a space for part of a value, and blames a missing quote.
        let is_odd_space = |c: &char| c.is_whitespace() && !c.is_ascii();
        if let Some(odd) = text.lines().nth(line - 1).and_then(|it| it.chars().find(is_odd_space)) {
            let odd = u32::from(odd);
            message = format!("this line has the character U+{odd:04X}, which looks like a space, but is none in TOML: {message}");
        }
        Error {
            subject: format!("{path}, line {line}{setting}"),
            problem: Problem::Setting(message),
        }
    })
}
