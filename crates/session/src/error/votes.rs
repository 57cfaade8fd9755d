//! What became of the votes of several keys, each of which may fail in its own way.

use crate::error::is_unknown;
use anyhow::Result;
use quorate_client::visible::escape;
use quorate_crypto::PublicKey;
use std::fmt;

/// One key's vote, which is a request of its own.
#[derive(Debug)]
pub struct KeyVote {
    /// The key that signed it.
    pub key: PublicKey,
    /// The name that the key has in its committee.
    pub voter: String,
    /// Nothing if it was not sent, because the others had settled the matter.
    pub result: Option<Result<()>>,
}

#[derive(Debug, Default)]
/// The votes of one item, in the order in which they were sent.
pub struct Votes(pub Vec<KeyVote>);

impl Votes {
    /// Why each vote failed that did.
    pub fn failures(&self) -> impl Iterator<Item = &anyhow::Error> {
        self.0.iter().filter_map(|vote| vote.result.as_ref()?.as_ref().err())
    }

    /// The failure that stands for them all, when no vote counted.
    pub fn gravest(&self) -> &anyhow::Error {
        self.failures().min_by_key(|why| !is_unknown(why)).expect("every vote failed")
    }
}

impl fmt::Display for Votes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.0.iter().map(|it| it.voter.len()).max().unwrap_or(0);
        for KeyVote { voter, result, .. } in &self.0 {
            let result = match result {
                Some(Ok(())) => "counted".into(),
                Some(Err(why)) => format!("{}: {why:#}", super::label(why)),
                None => "not needed".into(),
            };
            writeln!(f, "  {voter:width$}  {}", escape(&result, |c| c == '\\').trim_end())?;
        }
        Ok(())
    }
}
