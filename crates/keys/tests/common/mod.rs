//! A scratch directory to make keys in.

use quorate_crypto::PublicKey;
use quorate_keys::{Problem, Result, Signer};
use std::process::Command;

pub struct Scratch(tempfile::TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.0.path().display())
    }

    /// Runs a shell script in the directory.
    pub fn run(&self, script: &str) {
        let output =
            Command::new("sh").args(["-ec", script]).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[track_caller]
pub fn assert_signs_for(signer: &dyn Signer, key: PublicKey) {
    assert_eq!(signer.public_key(), key);
    // Bytes that text handling would mangle.
    let message = b"\0quorate\r\n\xff ";
    assert!(key.verify(message, &signer.sign(message).unwrap()));
}

#[track_caller]
pub fn problem<T>(result: Result<T>) -> Problem {
    result.err().expect("an error").problem
}
