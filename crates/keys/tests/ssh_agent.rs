//! Signing through a real `ssh-agent`, which the test starts. It sets the environment, so it has a
//! process to itself.

mod common;

use common::{Scratch, assert_signs_for, problem};
use quorate_keys::*;
use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Command, Stdio};

struct RunningAgent {
    child: Child,
    _output: BufReader<ChildStdout>,
}

impl RunningAgent {
    fn start(socket: &str) -> Self {
        let mut command = Command::new("ssh-agent");
        let mut child = command.args(["-D", "-a", socket]).stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap());
        // It prints the socket's name once it listens.
        output.read_line(&mut String::new()).unwrap();
        Self { child, _output: output }
    }
}

impl Drop for RunningAgent {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

#[allow(unsafe_code)]
fn use_socket(path: &str) {
    // SAFETY: this is the only test in its process, and it starts no thread.
    unsafe { std::env::set_var("SSH_AUTH_SOCK", path) }
}

#[test]
fn the_agent_signs_with_the_key_named() {
    let dir = Scratch::new();
    dir.run("for kind in rsa ed25519 ecdsa; do ssh-keygen -q -t $kind -N '' -f $kind; done");
    let open = |key: &str| open_signer(&format!("agent:{key}"), no_passphrase);
    use_socket("");
    assert!(matches!(problem(open(&dir.path("ecdsa.pub"))), Problem::NoAgent));

    use_socket(&dir.path("socket"));
    let _agent = RunningAgent::start(&dir.path("socket"));
    dir.run("ssh-add rsa");
    for name in ["ed25519", "ecdsa"] {
        let file = dir.path(&format!("{name}.pub"));
        assert!(matches!(problem(open(&file)), Problem::NotInAgent(_)));
        dir.run(&format!("ssh-add {name}"));
        let key = read_public_key(&file).unwrap();
        assert_signs_for(&*open(&file).unwrap(), key);
        let signer = open(&key.to_string()).unwrap();
        // One ECDSA signature in 128 has a half with a leading zero, which the agent leaves out.
        for _ in 0..600 {
            assert_signs_for(&*signer, key);
        }
        dir.run(&format!("ssh-add -d {name}"));
        assert!(matches!(problem(signer.sign(b"yes")), Problem::AgentRefused));
    }
}
