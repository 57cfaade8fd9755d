//! Times `quorate plan`, `sign` and `submit` for thousands of vaults, on five local nodes.
//!
//! Usage: `plans BINARY [VAULTS] [PEOPLE]`. It founds the vaults, and replaces one person wherever they
//! sit. It then replaces an opener that sits in all. Each person signs once a step, in a home of their own.

use anyhow::{Context, Result, bail, ensure};
use quorate_client::{Client, ClusterFile, Options, plan::Plan};
use quorate_protocol::{Refusal, Request};
use rand::{Rng, seq::IndexedRandom};
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::{env, fs, process::Command, sync::Mutex, thread, time::Instant};

const SIGNING_AT_ONCE: usize = 8;

struct Firm {
    binary: PathBuf,
    folder: tempfile::TempDir,
    people: Vec<String>,
    vaults: Vec<Vec<String>>,
}

impl Firm {
    /// Returns what it printed, and its seconds.
    fn run(&self, who: &str, line: &str, code: i32) -> Result<(Value, f64)> {
        let (began, mut command) = (Instant::now(), Command::new(&self.binary));
        command.args(line.split(' ')).current_dir(&self.folder);
        command
            .env("QUORATE_HOME", format!("homes/{who}"))
            .env("QUORATE_CLUSTER", "net/cluster.toml");
        let done = command.output()?;
        let said = String::from_utf8_lossy(&done.stderr);
        ensure!(
            done.status.code() == Some(code),
            "{line}: {}: {:?}",
            done.status,
            said.lines().last()
        );
        Ok((
            serde_json::from_slice(&done.stdout).unwrap_or_default(),
            began.elapsed().as_secs_f64(),
        ))
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    fn list(&self, opener: &str) -> String {
        let people = self.people.iter().map(|who| format!("{who} = '{who}.pub'\n"));
        let vaults = self.vaults.iter().enumerate().map(|(number, voters)| {
            let (threshold, voters) = (voters.len() / 2 + 1, voters.join("', '"));
            let members = format!("['{voters}', {{ name = '{opener}', weight = 0 }}]");
            format!("[committees.vault-{number}]\nthreshold = {threshold}\nmembers = {members}\n")
        });
        format!("[people]\n{}", String::from_iter(people.chain(vaults)))
    }

    /// Returns the seconds of the slowest.
    fn sign(&self, file: &str, plan: &Plan) -> Result<f64> {
        let awaited = plan.steps().iter().flat_map(|step| plan.awaited(step));
        let queue = Mutex::new(std::collections::BTreeSet::from_iter(awaited));
        let work = || {
            let mut signers = std::iter::from_fn(|| queue.lock().ok()?.pop_first());
            signers.try_fold(0f64, |slowest, who| {
                let line = format!("sign {file} -k {who}.key --yes");
                anyhow::Ok(slowest.max(self.run(who.as_str(), &line, 0)?.1))
            })
        };
        thread::scope(|scope| {
            let workers = Vec::from_iter((0..SIGNING_AT_ONCE).map(|_| scope.spawn(work)));
            workers.into_iter().try_fold(0f64, |slowest, it| Ok(slowest.max(it.join().unwrap()?)))
        })
    }

    /// Makes its first vault stale, and sends its second with an altered path.
    async fn spoil(&self, client: &Client, plan: &Plan) -> Result<()> {
        let first = plan.steps()[0].parent().context("it founds")?;
        let voters = first.members().iter().filter(|it| it.weight > 0);
        let keys = String::from_iter(voters.map(|it| format!(" -k {}.key", it.name)));
        self.run(
            "planner",
            &format!("rotation propose {} --drill --approve -y{keys}", first.committee()),
            0,
        )?;
        let Ok(Request::Enact(mut second)) = plan.requests().swap_remove(1) else {
            bail!("it is unsigned")
        };
        let mut signature = second.approvals[0].signature.as_bytes().to_vec();
        *signature.last_mut().context("it has no path")? ^= 1;
        second.approvals[0].signature = signature[..].try_into()?;
        ensure!(
            client.enact(*second).await == Err(Refusal::BadSignature.into()),
            "a false path was taken"
        );
        Ok(())
    }

    async fn step(&self, client: &Client, name: &str, opener: &str) -> Result<()> {
        fs::write(self.path("list.toml"), self.list(opener))?;
        let (_, planning) = self.run("planner", &format!("plan list.toml --out {name}"), 0)?;
        let read =
            || Plan::from_json(&fs::read_to_string(self.path(name))?)?.context("it is no plan");
        let signing = self.sign(name, &read()?)?;
        let plan = read()?;
        let stale = plan.steps()[0].parent().map(|it| it.committee());
        if stale.is_some() {
            self.spoil(client, &plan).await?;
        }
        let (said, submitting) =
            self.run("planner", &format!("submit {name} --json"), stale.map_or(0, |_| 10))?;
        for (nth, next) in plan.steps().iter().map(|it| it.next()).enumerate() {
            if Some(next.committee()) == stale {
                ensure!(
                    said["results"][nth]["failure"]["code"] == "stale",
                    "it was not called stale"
                );
            } else {
                let chain = client.chain(next.committee(), None).await?;
                ensure!(
                    chain.links.last().map(|it| it.epoch()) == Some(next),
                    "{} differs",
                    next.committee()
                );
            }
        }
        let (vaults, megabytes) =
            (plan.steps().len(), self.path(name).metadata()?.len() as f64 / 1e6);
        println!(
            "{name}: {vaults} vaults, {megabytes:.1} MB, plan {planning:.1} s, slowest sign {signing:.1} s, submit {submitting:.1} s"
        );
        Ok(())
    }

    async fn play(&mut self) -> Result<()> {
        let client =
            Client::new(&ClusterFile::load(self.path("net/cluster.toml"))?, Options::default())?;
        let client = client.verifying_with(Default::default());
        for who in &self.people {
            self.run(who, &format!("key generate {who}.key"), 0)?;
        }
        self.step(&client, "founding", "service").await?;
        println!("pin: {:.1} s", self.run("payer", "committee pin founding --yes", 0)?.1);
        self.vaults
            .iter_mut()
            .flatten()
            .filter(|who| *who == "p0")
            .for_each(|who| *who = "heir".into());
        self.step(&client, "leaver", "service").await?;
        self.step(&client, "opener", "service2").await
    }
}

fn main() -> Result<()> {
    let binary = fs::canonicalize(env::args().nth(1).context("give the path of `quorate`")?)?;
    let number = |nth, usual| env::args().nth(nth).map_or(Ok(usual), |it| it.parse::<usize>());
    let mut people = Vec::from_iter((0..number(3, 200)?).map(|number| format!("p{number}")));
    let mut rng = rand::rng();
    let vaults = Vec::from_iter((0..number(2, 4000)?).map(|_| {
        let voters = rng.random_range(4..=30);
        people.choose_multiple(&mut rng, voters).cloned().collect()
    }));
    people.extend(["heir", "service", "service2"].map(String::from));
    let mut firm = Firm { binary, folder: tempfile::tempdir()?, people, vaults };
    firm.run("planner", "cluster up --dir net --nodes 5", 0)?;
    let played = tokio::runtime::Runtime::new()?.block_on(firm.play());
    played.and(firm.run("planner", "cluster down --dir net", 0).map(drop))
}
