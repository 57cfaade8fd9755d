//! A payer on [`Client::approvals_of`]: `payer CLUSTER COMMITTEE GENESIS STATE PROGRAM`.
//!
//! It runs the program with each approval's reference. Each is verified against the chain that
//! starts at GENESIS, the hash that the committee's members gave you.

use anyhow::{Context, Result, bail, ensure};
use quorate_client::{Client, ClusterFile, Options, Owing, Turn};
use quorate_protocol::{reply::GapCause, stream::Selection};
use std::{env, fs, io::ErrorKind, process::Command};

#[tokio::main]
async fn main() -> Result<()> {
    let [cluster, committee, genesis, state, program] = &Vec::from_iter(env::args().skip(1))[..]
    else {
        bail!("usage: payer CLUSTER COMMITTEE GENESIS STATE PROGRAM");
    };
    let client = Client::new(&ClusterFile::load(cluster)?, Options::default())?;
    let from: Owing = match fs::read(state) {
        Err(why) if why.kind() == ErrorKind::NotFound => Owing::default(),
        saved => serde_json::from_slice(&saved?)?,
    };
    let pinned =
        client.reader().committee(committee.parse()?, Some(genesis.parse()?), None).await?;
    let selection = Selection { committee: Some(pinned.name()), ..Selection::default() };
    let mut approvals = client.approvals_of([pinned], selection, from).await?;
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
