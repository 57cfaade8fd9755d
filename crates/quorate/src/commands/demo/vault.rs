//! `quorate demo --vault`: a withdrawal becomes a transfer on a local chain, signed in SoftHSM.
//!
//! The nodes, the gate, the relay and the chain are real processes, which are started as the manual starts them.

use super::{LIFE_MS, PATIENCE, Person, say};
use crate::describe;
use crate::terminal::print;
use anyhow::{Context, Result, ensure};
use quorate_client::{Client, ClusterFile};
use quorate_cluster::LocalCluster;
use quorate_crypto::{Algorithm, PublicKey, Signature};
use quorate_policy::{Address, Amount, Policy, Transfer};
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::{Choice, Config, Endorsement, Link, Member, Open, Payload};
use quorate_relay::ethereum::Ethereum;
use quorate_relay::status::{RelayClient, State, Status};
use serde_json::json;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const POLICY: &str = r#"chain = 31337
max_fee = "0.005 ETH"
limits = [{ amount = "30 ETH", per = "24h" }]

[assets]
ETH = { decimals = 18 }

[addresses]
Acme = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"

[tiers]
small = { up_to = ["1 ETH"] }
large = { up_to = ["25 ETH"], wait = "2s" }
"#;
const RULES: [&str; 2] = ["small=1 of gate", "large=2 of alice,bob,carol; 1 of gate"];
const STRANGER: Address = Address([0x66; 20]);
const POLL: Duration = Duration::from_millis(50);

pub async fn tell(
    cluster: &LocalCluster,
    folder: &Path,
    module: &Path,
    pause: Duration,
) -> Result<()> {
    let mut steps = 1..;
    let mut step = async |title: &str| {
        sleep(pause).await;
        print(format!("\n{}. {title}", steps.next().unwrap_or_default()))
    };
    let people = ["alice", "bob", "carol", "backend"].map(|it| Person::new(it, Algorithm::Ed25519));
    let [alice, bob, carol, backend] = &people;
    let (policy, mut programs) = (Policy::parse(POLICY)?, Programs { folder, running: Vec::new() });
    let acme = policy.address("Acme").context("the policy names Acme")?;

    print("Quorate: a vault pays only what its members and its policy allow.")?;
    step("Five nodes and a local Ethereum chain start.").await?;
    let anvil = ["--host", "127.0.0.1", "--port", "0", "--block-time", "0.25"];
    let rpc =
        format!("http://{}", programs.start(Path::new("anvil"), &anvil, "Listening on ").await?);
    let ethereum = Ethereum::new(&rpc)?;
    cluster.start_all()?;
    let options = quorate_client::Options { deadline: PATIENCE, ..Default::default() };
    let client = &Client::new(&ClusterFile::load(cluster.cluster_file())?, options)?;
    say("anvil", format!("chain {} at {rpc}", ethereum.chain().await?))?;

    step("The members found a vault. Its first epoch holds the hash of its policy.").await?;
    let gate = programs.make_gate(cluster, module).await?;
    let config = config(&people, gate, &policy)?;
    let genesis = client.first_epoch("vault".parse()?, config).await?;
    let message = genesis.founding_message();
    let mut founders = Vec::from_iter(people.iter().map(|it| Endorsement::new(&it.key, &message)));
    founders.push(Endorsement { key: gate, signature: programs.sign_as_gate(&message).await? });
    let view = client.found(Link::genesis(genesis.into(), founders)).await?;
    for line in RULES.map(String::from).into_iter().chain(policy.describe()) {
        print(format!("   {line}"))?;
    }

    step("The gate makes the vault's asset key in SoftHSM, and a relay connects it.").await?;
    let account = programs.start_gate(&view).await?;
    let relay = programs.start_relay(cluster, &rpc).await?;
    ethereum
        .call("anvil_setBalance", json!([account, format!("{:#x}", 100 * 10u128.pow(18))]))
        .await?;
    say("the vault gets 100 ETH", account.to_string())?;
    let desk = Desk { client, view: &view, policy: &policy, backend, relay };

    step("A withdrawal gets its approvals. The gate waits, votes last, and pays.").await?;
    desk.open("w-1", "20 ETH", acme, "large", &[alice, bob]).await?;
    say("w-1 is", desk.until("w-1", |it| it.state == State::Paid).await?.to_string())?;

    step("A thief has the backend's key. The gate rejects what the policy does not allow.").await?;
    for (reference, amount, to) in [("w-2", "1 ETH", STRANGER), ("w-3", "5 ETH", acme)] {
        let id = desk.open(reference, amount, to, "small", &[]).await?.id();
        client.wait_decision(view.epoch.committee(), id).await?;
        let certificate = client.certificate(view.epoch.committee(), id).await?;
        ensure!(certificate.outcome == Outcome::Rejected, "{reference} is {}", certificate.outcome);
        let reason = certificate.rejections.first().and_then(|it| it.signature.reason());
        say("the gate rejects", reason.unwrap_or_default())?;
    }

    step("A second large withdrawal would pass the daily limit, so the gate holds it. Carol stops it.").await?;
    let second = desk.open("w-4", "15 ETH", acme, "large", &[bob, carol]).await?;
    let is_held = |it: &Status| it.why.as_ref().is_some_and(|why| why.contains("limit"));
    say("w-4 is", desk.until("w-4", is_held).await?.to_string())?;
    say(
        "carol stops it",
        describe::tally(
            &client.vote(second.vote(&view.epoch, Choice::Withdraw, &carol.key)).await?,
        ),
    )?;
    say("w-4 is", desk.until("w-4", |it| it.state == State::Never).await?.to_string())?;

    step("The chain shows one transfer.").await?;
    let (received, sent) =
        (ethereum.balance(acme, None, None).await?, ethereum.nonce(account, None).await?);
    ensure!(
        (received, sent) == (20 * 10u128.pow(18), 1),
        "Acme has {received} wei, from {sent} transactions"
    );
    say(
        "Acme has",
        Amount::from_units(received, 18, "ETH".parse().map_err(anyhow::Error::msg)?).to_string(),
    )
}

/// The three people rotate it, and each may stop a payment. The backend only opens, and the gate only votes.
fn config(people: &[Person; 4], gate: PublicKey, policy: &Policy) -> Result<Config> {
    let mut members =
        Vec::from_iter(people.iter().map(|it| Member::voter(it.name, it.key.public_key())));
    members.push(Member::voter("gate".parse()?, gate));
    (members[3].weight, members[4].weight, members[4].may_open) = (0, 0, false);
    let config = Config {
        rules: RULES.map(str::parse).into_iter().collect::<Result<_, _>>()?,
        policy: Some(policy.hash()),
        stoppers: people[..3].iter().map(|it| it.name).collect(),
        ..Config::new(members, 0)
    };
    policy.check_against(&config)?;
    Ok(config)
}

/// The programs beside the nodes. Those that still run are killed when this is dropped.
struct Programs<'a> {
    folder: &'a Path,
    running: Vec<Child>,
}

impl Programs<'_> {
    fn command(&self, program: &Path, args: &[&str]) -> Command {
        let mut command = Command::new(program);
        command.args(args).current_dir(self.folder).stdin(Stdio::null()).kill_on_drop(true);
        command
            .env("SOFTHSM2_CONF", self.folder.join("softhsm2.conf"))
            .env("QUORATE_HOME", self.folder);
        command.env_remove("QUORATE_GATE").env_remove("QUORATE_PROFILE");
        command
    }

    /// Runs a program to its end, and returns what it printed.
    async fn run(&self, program: &Path, args: &[&str]) -> Result<String> {
        let output =
            self.command(program, args).output().await.with_context(|| lacking(program))?;
        ensure!(
            output.status.success(),
            "{} failed: {}",
            program.display(),
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Starts a program, waits until it has printed a line with `sign`, and returns the rest of that line.
    async fn start(&mut self, program: &Path, args: &[&str], sign: &str) -> Result<String> {
        let path = self.folder.join(format!("program-{}.log", self.running.len()));
        let log = File::create(&path)?;
        let child = self.command(program, args).stdout(log.try_clone()?).stderr(log).spawn();
        let child = self.running.push_mut(child.with_context(|| lacking(program))?);
        let wait = async {
            loop {
                let (has_ended, text) = (child.try_wait()?.is_some(), fs::read_to_string(&path)?);
                ensure!(!has_ended, "{} has ended: {text}", program.display());
                if let Some((rest, _)) =
                    text.split_once(sign).and_then(|(_, after)| after.split_once('\n'))
                {
                    return Ok(rest.into());
                }
                sleep(POLL).await;
            }
        };
        timeout(PATIENCE, wait)
            .await
            .with_context(|| format!("{} did not start", program.display()))?
    }

    /// Makes its token, its settings and its record, and returns its key as a member.
    async fn make_gate(&self, cluster: &LocalCluster, module: &Path) -> Result<PublicKey> {
        let (folder, program) = (self.folder, &gate_program()?);
        fs::create_dir(folder.join("tokens"))?;
        fs::write(
            folder.join("softhsm2.conf"),
            format!("directories.tokendir = {}/tokens\n", folder.display()),
        )?;
        let token =
            ["--init-token", "--free", "--label", "assets", "--pin", "1234", "--so-pin", "5678"];
        self.run(Path::new("softhsm2-util"), &token).await?;
        fs::write(folder.join("pin"), "1234\n")?;
        let settings = json!({
            "module": std::path::absolute(module)?, "token": "assets", "pin_file": "pin",
            "cluster": cluster.cluster_file(), "record": "gate.db", "socket": "gate.sock",
        });
        fs::write(folder.join("gate.toml"), toml::to_string(&settings)?)?;
        self.run(program, &["init"]).await?;
        Ok(self.run(program, &["key"]).await?.trim().parse()?)
    }

    async fn sign_as_gate(&self, message: &[u8]) -> Result<Signature> {
        let path = self.folder.join("message");
        fs::write(&path, message)?;
        let mut command = self.command(&gate_program()?, &["member", "sign"]);
        let signing = command.stdin(File::open(path)?).stdout(Stdio::piped()).spawn()?;
        let signed = String::from_utf8(signing.wait_with_output().await?.stdout)?;
        signed.trim().parse().ok().context("the gate did not sign the founding")
    }

    /// Returns the vault's address.
    async fn start_gate(&mut self, view: &CommitteeView) -> Result<Address> {
        let program = &gate_program()?;
        let added = self.run(program, &["add", &format!("vault={}", view.epoch.genesis())]).await?;
        self.start(program, &["run"], "listens at ").await?;
        added.split(' ').nth(1).unwrap_or_default().parse().map_err(anyhow::Error::msg)
    }

    async fn start_relay(&mut self, cluster: &LocalCluster, rpc: &str) -> Result<RelayClient> {
        fs::write(self.folder.join("policy.toml"), POLICY)?;
        let file = cluster.cluster_file();
        let mut args =
            vec!["relay", "--cluster", file.to_str().context("the folder's name is not Unicode")?];
        args.extend([
            "--gate",
            "gate.sock",
            "--rpc",
            rpc,
            "--policies",
            ".",
            "--confirmations",
            "3",
            "--listen",
            "127.0.0.1:0",
        ]);
        RelayClient::new(&self.start(&std::env::current_exe()?, &args, "metrics are at ").await?)
    }
}

fn gate_program() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("quorate-gate"))
}

fn lacking(program: &Path) -> String {
    format!(
        "cannot run {}. In the source, `.ci/vault` installs and builds all that this demo needs",
        program.display()
    )
}

/// The backend and the people, who narrate what they do.
struct Desk<'a> {
    client: &'a Client,
    view: &'a CommitteeView,
    policy: &'a Policy,
    backend: &'a Person,
    relay: RelayClient,
}

impl Desk<'_> {
    async fn open(
        &self,
        reference: &str,
        amount: &str,
        to: Address,
        rule: &str,
        approvers: &[&Person],
    ) -> Result<Open> {
        let transfer = Transfer { amount: amount.parse().map_err(anyhow::Error::msg)?, to };
        let open = Open {
            committee: self.view.epoch.committee(),
            genesis: self.view.epoch.genesis(),
            opener: self.backend.key.public_key(),
            terms: quorate_client::terms(self.view, LIFE_MS),
            payload: Payload(transfer.payload().into()),
            reference: Some(reference.parse()?),
            rule: Some(rule.parse()?),
        };
        self.client.open(open.clone().sign(&self.backend.key)).await?;
        say(format!("backend opens {reference} as {rule}"), self.policy.words(&transfer))?;
        for person in approvers {
            let tally =
                self.client.vote(open.vote(&self.view.epoch, Choice::Approve, &person.key)).await?;
            say(format!("{} approves", person.name), describe::tally(&tally))?;
        }
        Ok(open)
    }

    /// Asks the relay, as a backend would, and verifies the gate's voucher.
    async fn until(&self, reference: &str, is_reached: impl Fn(&Status) -> bool) -> Result<Status> {
        let mut last = None;
        let wait = async {
            loop {
                let status =
                    self.relay.status(self.view.epoch.committee(), &reference.parse()?).await?;
                status.verify(&[&self.view.epoch], |_| None)?;
                if is_reached(&status) {
                    return Ok(status);
                }
                last = Some(status.to_string());
                sleep(POLL).await;
            }
        };
        let ended = timeout(2 * PATIENCE, wait).await;
        ended.with_context(|| format!("{reference} is still {}", last.unwrap_or_default()))?
    }
}
