//! A cluster with vaults, a gate that has their keys, and a chain on which each has 100 ETH.

use crate::desk::{Desk, ONE_NODE};
use futures_util::{StreamExt, stream};
use quorate_client::{Client, ClusterFile};
use quorate_crypto::SecretKey;
use quorate_policy::{Address, Policy, Transfer};
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{Choice, Config, Endorsement, Link, Member, Open, Payload, Subject, Vote};
use quorate_relay::ethereum::Ethereum;
use serde_json::{Value, json};
use std::process::Child;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

pub const ACME: Address = Address([0xaa; 20]);
pub const TOKEN: Address = Address([0x77; 20]);
pub const ETH: u128 = 10u128.pow(18);
/// Where `.ci/setup` puts `anvil`.
pub const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools");
pub const GATES_KEY: &str = "-k 'command:quorate-gate member'";
const PATIENCE: Duration = Duration::from_secs(120);

pub const POLICY: &str = r#"chain = 31337
max_fee = "0.01 ETH"
limits = [{ amount = "500 ETH", per = "24h" }, { amount = "5000 USDC", per = "24h", shared = "desk" }]
assets.ETH = { decimals = 18 }
assets.USDC = { token = "0x7777777777777777777777777777777777777777", decimals = 6 }
addresses.Acme = "0xaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
tiers.small = { up_to = ["200 ETH", "2000 USDC"] }
tiers.manned = { up_to = ["200 ETH"] }
tiers.slow = { up_to = ["200 ETH"], wait = "1h" }
"#;

/// A program whose output goes to `NAME.log`. It is killed when this is dropped.
pub struct Program(Child);

impl Drop for Program {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub struct Rig {
    pub vaults: Vec<CommitteeView>,
    pub accounts: Vec<Address>,
    pub gate: Option<Program>,
    pub relay: Option<Program>,
    anvil: Program,
    rpc: String,
    ethereum: Ethereum,
    backend: SecretKey,
    client: Client,
    runtime: Runtime,
    pub desk: Desk,
}

impl Rig {
    /// The vaults are `v0`, `v1` and so on. Ann alone rotates them, and may stop a decision.
    /// `mining` is for `anvil`. The gate runs, and the relay does not.
    pub fn new(count: usize, mining: &str) -> Self {
        Self::at(Desk::with_cluster(ONE_NODE, &["ann", "backend"]), count, mining)
    }

    /// The same at a desk that has a cluster, and the keys of `ann` and `backend`.
    pub fn at(desk: Desk, count: usize, mining: &str) -> Self {
        let runtime = Runtime::new().unwrap();
        let read = |who| {
            quorate_keys::read_secret_key(
                desk.path(&format!("{who}.key")),
                quorate_keys::no_passphrase,
            )
            .unwrap()
        };
        let keys = ["ann", "backend"].map(|who| (who, read(who)));
        make_token(&desk);
        let gate = quorate_keys::read_public_key(desk.path("gate.pub").to_str().unwrap()).unwrap();
        let mut members = Vec::from_iter(
            keys.iter().map(|(who, key)| Member::voter(who.parse().unwrap(), key.public_key())),
        );
        members.push(Member::voter("gate".parse().unwrap(), gate));
        (members[1].weight, members[2].weight, members[2].may_open) = (0, 0, false);
        let config = Config {
            rules: ["small=1 of gate", "slow=1 of gate", "manned=1 of ann; 1 of gate"]
                .map(|it| it.parse().unwrap())
                .into(),
            policy: Some(Policy::hash_of(POLICY)),
            stoppers: vec![members[0].name],
            ..Config::new(members, 0)
        };
        let (client, vaults) = runtime.block_on(async {
            let options = quorate_client::Options { deadline: PATIENCE, ..Default::default() };
            let client =
                Client::new(&ClusterFile::load(desk.path("net/cluster.toml")).unwrap(), options)
                    .unwrap();
            let found = async |nth| {
                let first = client
                    .first_epoch(format!("v{nth}").parse().unwrap(), config.clone())
                    .await
                    .unwrap();
                let message = first.founding_message();
                desk.write("message", &message);
                let signed = desk.ok(&with_tools("quorate-gate member sign < message"));
                let by_gate = Endorsement { key: gate, signature: signed.trim().parse().unwrap() };
                let founders = keys.iter().map(|it| Endorsement::new(&it.1, &message));
                let link = Link::genesis(first.into(), founders.chain([by_gate]).collect());
                client.found(link).await.unwrap()
            };
            let vaults: Vec<_> = stream::iter(0..count).map(found).buffered(16).collect().await;
            (client, vaults)
        });
        let pins =
            vaults.iter().map(|it| (it.epoch.committee().to_string(), json!(it.epoch.genesis())));
        desk.write("pins.json", Value::from_iter(pins).to_string());
        desk.write("policy.toml", POLICY);
        let added = desk.ok(&with_tools("quorate-gate add --pins pins.json"));
        let account = |nth| {
            added.lines().find_map(|it| it.strip_prefix(&format!("v{nth} "))).unwrap()[..42]
                .parse()
                .unwrap()
        };
        let (accounts, anvil) = (
            (0..count).map(account).collect(),
            start(&desk, "anvil", &format!("anvil --port 0 {mining}")),
        );
        let rpc = format!("http://{}", await_line(&desk, "anvil", "Listening on "));
        let (ethereum, [_, (_, backend)]) = (Ethereum::new(&rpc).unwrap(), keys);
        let mut rig = Self {
            vaults,
            accounts,
            gate: None,
            relay: None,
            anvil,
            rpc,
            ethereum,
            backend,
            client,
            runtime,
            desk,
        };
        rig.accounts.iter().for_each(|it| rig.fund(*it, 100 * ETH));
        rig.start_gate();
        rig
    }

    /// Kills the gate that runs, if one does.
    pub fn start_gate(&mut self) {
        self.gate = None;
        self.gate = Some(start(&self.desk, "gate", "quorate-gate run"));
        self.await_line("gate", "listens at ");
    }

    /// The gate makes a new key, and Ann puts it in place of the first in `v0`. The gate is not started again.
    pub fn replace_gates_key(&self, options: &str) {
        self.desk.ok(&with_tools("quorate-gate key --new > heir.pub"));
        let replace = "quorate key replace gate.pub heir.pub --policies . -k ann.key";
        self.desk.json(&with_tools(&format!("{replace} {GATES_KEY} {options}")));
    }

    /// Kills the relay that runs, if one does.
    pub fn start_relay(&mut self, options: &str) {
        self.relay = None;
        let command = format!(
            "quorate relay --gate gate.sock --rpc {} --policies . --listen 127.0.0.1:0 {options}",
            self.rpc
        );
        self.relay = Some(start(&self.desk, "relay", &command));
        self.await_line("relay", "metrics are at ");
    }

    pub fn relay_url(&self) -> String {
        self.await_line("relay", "metrics are at ")
    }

    /// Waits until a program has printed `sign`, and returns the rest of that line.
    pub fn await_line(&self, name: &str, sign: &str) -> String {
        await_line(&self.desk, name, sign)
    }

    /// The backend opens a transfer to Acme for each vault, reference and amount.
    pub fn open_all(
        &self,
        rule: &str,
        transfers: impl IntoIterator<Item = (usize, String, &'static str)>,
    ) {
        let payload =
            |amount: &str| Transfer { amount: amount.parse().unwrap(), to: ACME }.payload();
        let opens =
            transfers.into_iter().map(|(vault, reference, it)| (vault, reference, payload(it)));
        self.open_payloads(rule, opens);
    }

    /// The same with any payloads.
    pub fn open_payloads(
        &self,
        rule: &str,
        opens: impl IntoIterator<Item = (usize, String, Vec<u8>)>,
    ) {
        let open = async |(vault, reference, payload): (usize, String, Vec<u8>)| {
            let view = &self.vaults[vault];
            let open = Open {
                committee: view.epoch.committee(),
                genesis: view.epoch.genesis(),
                opener: self.backend.public_key(),
                terms: quorate_client::terms(view, 7_200_000),
                payload: Payload(payload.into()),
                reference: reference.parse().ok(),
                rule: rule.parse().ok(),
            };
            self.client.open(open.sign(&self.backend)).await.unwrap();
        };
        self.runtime.block_on(stream::iter(opens).for_each_concurrent(32, open));
    }

    /// One in `v0`, with no wait.
    pub fn open(&self, reference: &str, amount: &'static str) {
        self.open_all("small", [(0, reference.into(), amount)]);
    }

    /// Ann votes on a decision of `v0`. Her withdrawal stops it.
    pub fn vote(&self, reference: &str, choice: Choice) {
        let ann =
            quorate_keys::read_secret_key(self.desk.path("ann.key"), quorate_keys::no_passphrase)
                .unwrap();
        self.runtime.block_on(async {
            let epoch = &self.vaults[0].epoch;
            let id = self
                .client
                .referenced(epoch.committee(), reference.parse().unwrap())
                .await
                .unwrap()
                .id;
            self.client.vote(Vote::sign(Subject::Decision, epoch, id, choice, &ann)).await.unwrap();
        });
    }

    /// The command that asks about a reference of `v0`.
    pub fn payment(&self, reference: &str) -> String {
        format!(
            "quorate payment v0 '{reference}' --relay {} --genesis {}",
            self.relay_url(),
            self.vaults[0].epoch.genesis()
        )
    }

    /// Waits until the answer about a reference of `v0` has `words`, and returns the exit code.
    #[track_caller]
    pub fn await_status(&self, reference: &str, words: &str) -> i32 {
        let mut code = 0;
        until(words, || {
            let (exit, said) = self.desk.run(&self.payment(reference));
            code = exit;
            said.contains(words)
                .then_some(())
                .ok_or(format!("{said}\n{}", self.desk.read("relay.log")))
        });
        code
    }

    /// The Ethereum node goes on taking connections, and answers none.
    pub fn hang_chain(&self) {
        let pid = self.anvil.0.id();
        self.desk.ok(&format!("kill -STOP {pid}"));
        // Its other threads go on answering until one of them has taken the signal.
        until("the stop of every thread", || {
            let (_, states) = self.desk.run(&format!("grep -h State: /proc/{pid}/task/*/status"));
            states.lines().all(|it| it.contains("stopped")).then_some(()).ok_or(states)
        });
    }

    pub fn wake_chain(&self) {
        self.desk.ok(&format!("kill -CONT {}", self.anvil.0.id()));
    }

    pub fn rpc(&self, method: &str, params: Value) -> Value {
        self.runtime.block_on(self.ethereum.call(method, params)).unwrap()
    }

    pub fn fund(&self, account: Address, wei: u128) {
        self.rpc("anvil_setBalance", json!([account, format!("{wei:#x}")]));
    }

    /// What Acme has.
    pub fn received(&self, token: Option<Address>) -> u128 {
        self.runtime.block_on(self.ethereum.balance(ACME, token, None)).unwrap()
    }

    /// How many transactions of all the vaults are mined.
    pub fn mined(&self) -> u64 {
        self.accounts
            .iter()
            .map(|it| self.runtime.block_on(self.ethereum.nonce(*it, None)).unwrap())
            .sum()
    }
}

const GATE: &str = r#"module = "/usr/lib/softhsm/libsofthsm2.so"
token = "assets"
pin_file = "pin"
cluster = "net/cluster.toml"
record = "gate.db"
socket = "gate.sock"
"#;

/// Makes the gate's settings, its token, its record and its key as a member, whose public half is `gate.pub`.
pub fn make_token(desk: &Desk) {
    desk.write("gate.toml", GATE);
    desk.ok("mkdir tokens && echo 1234 > pin && echo \"directories.tokendir = $PWD/tokens\" > softhsm2.conf");
    desk.ok(&with_tools(
        "softhsm2-util --init-token --free --label assets --pin 1234 --so-pin 5678",
    ));
    desk.ok(&with_tools("quorate-gate init && quorate-gate key > gate.pub"));
}

/// Builds `token_user.c` and runs it on the first key as a member that the token has had.
pub fn as_tokens_user(desk: &Desk, deed: &str) -> String {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vaults/token_user.c");
    let library = "-L/usr/lib/softhsm -Wl,-rpath,/usr/lib/softhsm -lsofthsm2";
    desk.ok(&with_tools(&format!("cc -o user '{source}' {library} && ./user {deed}")))
}

pub fn with_tools(command: &str) -> String {
    format!("export SOFTHSM2_CONF=$PWD/softhsm2.conf PATH={TOOLS}:$PATH; {command}")
}

pub fn start(desk: &Desk, name: &str, command: &str) -> Program {
    desk.write(&format!("{name}.log"), "");
    Program(desk.shell(&with_tools(&format!("exec {command} >> {name}.log 2>&1"))).spawn().unwrap())
}

#[track_caller]
pub fn await_line(desk: &Desk, name: &str, sign: &str) -> String {
    until(sign, || {
        let log = desk.read(&format!("{name}.log"));
        let rest = log.split_once(sign).and_then(|(_, after)| after.split_once('\n'));
        rest.map(|(line, _)| line.to_string()).ok_or(log)
    })
}

/// Tries until it succeeds. The last failure is shown if it never does.
#[track_caller]
pub fn until<T>(what: &str, mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(done) => return done,
            Err(last) => assert!(started.elapsed() < PATIENCE, "{what:?} never came:\n{last}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
