//! What became of the votes of several keys, each of which may fail in its own way.

use crate::exit;
use crate::terminal::{indent, table};
use anyhow::Result;
use quorate_crypto::PublicKey;
use serde_json::{Value, json};
use std::fmt;

/// One key's vote, which is a request of its own.
#[derive(Debug)]
pub struct KeyVote {
    pub key: PublicKey,
    pub voter: String,
    /// Nothing if it was not sent, because the others had settled the matter.
    pub result: Option<Result<()>>,
}

#[derive(Debug, Default)]
pub struct Votes(pub Vec<KeyVote>);

impl Votes {
    pub fn codes(&self) -> impl Iterator<Item = u8> {
        self.0.iter().filter_map(|vote| vote.result.as_ref().map(exit::code_of))
    }

    /// The failure that stands for them all, when no vote counted.
    pub fn gravest(&self) -> &anyhow::Error {
        let code = exit::overall(self.codes());
        let mut failures = self.0.iter().filter_map(|vote| vote.result.as_ref()?.as_ref().err());
        failures.find(|why| exit::code(why) == code).expect("every vote failed")
    }

    pub fn json(&self) -> Value {
        let json = |KeyVote { key, voter, result }: &KeyVote| {
            let mut json = json!({"key": key, "voter": voter, "result": "not_needed"});
            match result {
                Some(Ok(())) => json["result"] = "counted".into(),
                Some(Err(why)) => {
                    json["failure"] = exit::to_json(why);
                    json["result"] = json["failure"]["error"].clone();
                }
                None => {}
            }
            json
        };
        self.0.iter().map(json).collect()
    }
}

impl fmt::Display for Votes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |KeyVote { voter, result, .. }: &KeyVote| {
            let result = match result {
                Some(Ok(())) => "counted".into(),
                Some(Err(why)) => format!("{}: {why:#}", exit::label(why)),
                None => "not needed".into(),
            };
            [voter.clone(), result]
        };
        f.write_str(&indent(&table(self.0.iter().map(row))))
    }
}
