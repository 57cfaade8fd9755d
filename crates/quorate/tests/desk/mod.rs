//! A user's desk: an empty folder, a home of its own, and the real binary on the path.
#![allow(dead_code, reason = "each test file uses its own part")]

mod deadline;
mod states;
mod transcript;

use deadline::Deadline;
use quorate_cluster::LocalCluster;
use serde_json::Value;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, fs, io};

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorate");

pub const ONE_NODE: &str = "--nodes 1 --shards 2";

/// Alice, Bob and Carol sit on `treasury`, 2 of 3. Alice's profile is the current one.
pub fn treasury(cluster: &str) -> Desk {
    let desk = Desk::with_cluster(cluster, &["alice", "bob", "carol", "dana"]);
    desk.json("quorate committee found Treasury alice.pub bob.pub Carol=carol.pub --threshold 2 -k alice.key -k bob.key -k carol.key");
    desk
}

/// The script that puts `copy` in place of the data directory of a stopped node of `net`, unnoticed.
///
/// The copy gets the token of the node's last start, as a snapshot from that run has. Without that, or with
/// the note of its progress, the node would count it as an empty disk.
pub fn roll_back(node: impl std::fmt::Display, copy: &str) -> String {
    let data = format!("net/nodes/{node}/data");
    format!(
        "cp {data}/id-* {copy} && rm -rf {data} net/nodes/{node}/*.progress && mv {copy} {data}"
    )
}

/// A command that prints JSON lines until it is killed.
pub struct Running(Child, Receiver<String>);

impl Running {
    pub fn start(desk: &Desk, command: &str) -> Self {
        let mut child =
            desk.shell(&format!("exec {command}")).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let (sender, receiver) = mpsc::sync_channel(0);
        std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|it| sender.send(it)));
        Self(child, receiver)
    }

    pub fn is_alive(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    pub fn next(&mut self) -> Value {
        let line = self.1.recv_timeout(Duration::from_secs(120)).expect("it prints another line");
        serde_json::from_str(&line).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Stops the cluster in `net/`, if there is one, when dropped.
pub struct Desk(tempfile::TempDir, Deadline);

impl Desk {
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let deadline = Deadline::start(folder.path().canonicalize().unwrap());
        Self(folder, deadline)
    }

    /// For a test of a hang, which should fail sooner than the common deadline would end it.
    pub fn expect_end_within(&self, limit: Duration) {
        self.1.set(limit);
    }

    /// With a cluster, and a key and a profile for each of `people`.
    pub fn with_cluster(options: &str, people: &[&str]) -> Self {
        let desk = Self::new();
        desk.ok(&format!("quorate cluster up --dir net {options}"));
        for who in people {
            desk.ok(&format!("quorate key generate {who}.key"));
            desk.ok(&format!(
                "quorate profile add {who} --cluster net/cluster.toml --key {who}.key"
            ));
        }
        desk
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn cluster(&self) -> LocalCluster {
        LocalCluster::open(Path::new(BINARY), &self.path("net")).unwrap()
    }

    pub fn shell(&self, script: &str) -> Command {
        let programs = Path::new(BINARY).parent().unwrap().display();
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).current_dir(&self.0).env_clear().stdin(Stdio::null());
        shell.env("PATH", format!("{programs}:{}", env::var("PATH").unwrap()));
        let inherited = ["TMPDIR", quorate_planted::VARIABLE];
        let inherited = inherited.into_iter().filter_map(|name| Some((name, env::var_os(name)?)));
        shell.env("QUORATE_HOME", self.path("home")).envs(inherited);
        // Few tests are about references. Those that are, and the manual's examples, unset this.
        shell.env("QUORATE_NO_REFERENCE", "1");
        shell
    }

    /// The exit code, and both outputs as a terminal would mix them.
    pub fn run(&self, script: &str) -> (i32, String) {
        let (mut reader, writer) = io::pipe().unwrap();
        let mut child =
            self.shell(script).stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap();
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        let code = child.wait().unwrap().code().unwrap_or(-1);
        self.1.check(script, || output.clone());
        (code, output)
    }

    #[track_caller]
    fn output(&self, script: &str) -> Output {
        let output = self.shell(script).output().unwrap();
        self.1.check(script, || format!("{output:?}"));
        output
    }

    #[track_caller]
    pub fn ok(&self, script: &str) -> String {
        self.exits(0, script, "")
    }

    #[track_caller]
    pub fn exits(&self, code: i32, script: &str, saying: &str) -> String {
        let (actual, output) = self.run(script);
        assert!(
            actual == code && output.contains(saying),
            "`{script}` exited with {actual}:\n{output}"
        );
        output
    }

    /// Runs one command with `--yes --json`.
    #[track_caller]
    pub fn json(&self, command: &str) -> Value {
        let output = self.output(&format!("{command} --yes --json"));
        assert!(
            output.status.success(),
            "`{command}`: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// The id of what `command` opens or proposes.
    #[track_caller]
    pub fn id(&self, command: &str) -> String {
        self.json(command)["id"].as_str().unwrap().into()
    }

    /// The same, with a short `--life`. If the open or a vote comes after its end, it gets twice as long, up to 40 s.
    #[track_caller]
    pub fn id_with_life(&self, command: &str, seconds: u64) -> String {
        let (start, full) = (Instant::now(), format!("{command} --life {seconds}s --yes --json"));
        let output = self.output(&full);
        let said: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let failure = said.get("failure").unwrap_or(&said);
        let has_expired = failure["details"]["tally"]["outcome"] == "expired";
        let is_late = failure["code"] == "too_late" || has_expired;
        if is_late && start.elapsed().as_secs() >= seconds && seconds <= 20 {
            return self.id_with_life(command, 2 * seconds);
        }
        assert!(output.status.success(), "`{full}`: {output:?}");
        said["id"].as_str().unwrap().into()
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        if let Ok(cluster) = LocalCluster::open(Path::new(BINARY), &self.path("net")) {
            cluster.down().ok();
            for node in cluster.status().into_iter().filter(|_| std::thread::panicking()) {
                println!("node {}:\n{}", node.id, fs::read_to_string(node.log).unwrap_or_default());
            }
        }
    }
}
