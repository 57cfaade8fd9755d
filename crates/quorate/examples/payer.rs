//! A payer on [`Client::approvals`]: `payer CLUSTER COMMITTEE STATE PROGRAM`.
//!
//! It runs the program with each approval's reference. It trusts the node that it asks, where
//! `quorate executor` verifies each approval against a pinned chain.

use anyhow::{Context, Result, bail, ensure};
use quorate_client::{Client, ClusterFile, Options, Owing, Turn};
use quorate_protocol::{reply::GapCause, stream::Selection};
use std::{env, fs, io::ErrorKind, process::Command};

#[tokio::main]
async fn main() -> Result<()> {
    let [cluster, committee, state, program] = &Vec::from_iter(env::args().skip(1))[..] else {
        bail!("usage: payer CLUSTER COMMITTEE STATE PROGRAM");
    };
    let client = Client::new(&ClusterFile::load(cluster)?, Options::default())?;
    let from: Owing = match fs::read(state) {
        Err(why) if why.kind() == ErrorKind::NotFound => Owing::default(),
        saved => serde_json::from_slice(&saved?)?,
    };
    let selection = Selection { committee: Some(committee.parse()?), ..Selection::default() };
    let mut approvals = client.approvals(selection, from).await?;
    loop {
        match approvals.next().await? {
            Turn::Act(certificate) => {
                let reference =
                    certificate.open.body.reference.as_ref().context("it has no reference")?;
                let status = Command::new(program).arg(reference.as_str()).status()?;
                ensure!(status.success(), "{reference:?} failed");
            }
            Turn::Held(certificate, why) => println!("{why} {}", certificate.open.body.id()),
            Turn::Gap(GapCause::Restart) => {}
            Turn::Gap(cause) => bail!("approvals may be missing: {cause:?}"),
        }
        let draft = format!("{state}.new");
        fs::write(&draft, serde_json::to_vec(approvals.position())?)?;
        fs::rename(draft, state)?;
    }
}
