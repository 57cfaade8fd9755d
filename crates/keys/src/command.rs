//! Signing through a program, which may front an HSM or a KMS.
//!
//! The program is run without a shell, with one more argument. Given `public-key`, it prints its
//! key in any form that we read. Given `sign`, it reads the message from standard input and prints
//! the signature. It keeps our standard error and terminal, so it can explain itself or ask for a PIN.
//!
//! A program whose key is a wallet's is given `sign-typed-data` instead, and reads EIP-712's JSON.

use crate::error::{Problem, Result, about};
use crate::outside::{PATIENCE, timed_out, verified};
use crate::{Signer, pem, public, text};
use quorate_crypto::{Algorithm, PublicKey, Signature, TypedData};
use quorate_programs::{Ended, Tree};
use std::{process::Stdio, thread};
use tokio::{process::Command, runtime, time::timeout};

pub(crate) struct SignerCommand {
    program: Program,
    key: PublicKey,
}

impl SignerCommand {
    pub fn open(line: &str) -> Result<Self> {
        Program::open(line).map(|(program, key)| Self { program, key })
    }
}

impl Signer for SignerCommand {
    fn public_key(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, message: &[u8]) -> Result<Signature> {
        self.sign_about(message, None)
    }

    fn sign_about(&self, message: &[u8], open: Option<&[u8]>) -> Result<Signature> {
        let Self { program, key } = self;
        if key.algorithm() != Algorithm::Ethereum {
            return program
                .ask("sign", message, |output| verified(*key, message, readings(output)));
        }
        let typed = about(key, || Ok(TypedData::new(message, open)?))?;
        program.ask("sign-typed-data", typed.to_json().to_string().as_bytes(), |output| {
            let answer = hex::decode(text::decode(output)?.trim().trim_start_matches("0x"));
            let signature = answer.ok().and_then(|answer| typed.signed(&answer).ok());
            verified(*key, message, [signature.ok_or(Problem::NoWalletSignature)?])
        })
    }
}

/// Every signature that `output` could spell. Verification settles which one was meant.
pub(crate) fn readings(output: &[u8]) -> Vec<Signature> {
    let text = text::decode(output).unwrap_or_default();
    let hex = hex::decode(text.split_whitespace().collect::<String>()).unwrap_or_default();
    let base64 = pem::base64(text).unwrap_or_default();
    [output, &hex, &base64]
        .into_iter()
        .flat_map(|bytes| {
            let der = p256::ecdsa::Signature::from_der(bytes);
            [bytes.try_into().ok(), der.ok().map(Signature::from)]
        })
        .flatten()
        .collect()
}

pub(crate) struct Program {
    pub name: String,
    /// Kept out of errors, since they may hold a PIN.
    pub arguments: Vec<String>,
}

impl Program {
    /// The program that `line` names, and its key.
    pub fn open(line: &str) -> Result<(Self, PublicKey)> {
        let program = about("the signer command", || {
            let mut words = shlex::split(line).unwrap_or_default().into_iter();
            let name = words.next().ok_or(Problem::BadCommandLine)?;
            Ok(Self { name, arguments: words.collect() })
        })?;
        let key = program.ask("public-key", &[], public::parse_public_key)?;
        Ok((program, key))
    }

    fn ask<T>(
        &self,
        verb: &str,
        input: &[u8],
        parse: impl FnOnce(&[u8]) -> Result<T, Problem>,
    ) -> Result<T> {
        about(format_args!("signer command `{} {verb}`", self.name), || {
            let run = || {
                let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(self.run(verb, input))
            };
            // The caller's own thread may be inside a runtime already.
            parse(&thread::scope(|scope| scope.spawn(run).join().expect("it does not panic"))?)
        })
    }

    async fn run(&self, verb: &str, input: &[u8]) -> Result<Vec<u8>, Problem> {
        let mut command = Command::new(&self.name);
        command.args(&self.arguments).arg(verb).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut tree, limit) = (Tree::start_at_terminal(command)?, text::MAX_KEY_BYTES);
        match timeout(PATIENCE, tree.run(input, limit)).await.map_err(|_| timed_out())?? {
            Ended::Well(output) => Ok(output),
            Ended::Badly(status) => Err(Problem::CommandFailed(status)),
            Ended::Overlong => Err(Problem::TooLarge { limit }),
        }
    }
}
