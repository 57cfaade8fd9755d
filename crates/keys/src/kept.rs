//! A signer command that keeps running, so that it logs in to its HSM only once.
//!
//! It is started with the argument `serve`. It reads a line for each message, which has a number and then the
//! message in hex. It answers with a line that has that number and then the signature, in any order.
//! If it ends or prints anything else, what it owes fails, and the next signature starts it again.

use crate::Signer;
use crate::command::{Program, readings};
use crate::error::{Problem, Result, about};
use crate::outside::{PATIENCE, timed_out, verified};
use quorate_crypto::{Algorithm, PublicKey, Signature};
use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

const MAX_LINE_BYTES: u64 = 1024;

pub(crate) struct KeptCommand {
    program: Program,
    key: PublicKey,
    running: Mutex<Option<Running>>,
}

/// Who waits for each answer, by its number. It is `None` once no more answers can come.
type Owed = Arc<Mutex<Option<HashMap<u64, Sender<String>>>>>;

/// Dropping it ends the program.
struct Running {
    child: Child,
    /// A thread writes these lines, so that a program which stops reading blocks no caller.
    lines: Sender<String>,
    sent: u64,
    owed: Owed,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl KeptCommand {
    pub fn open(line: &str) -> Result<Self> {
        let (program, key) = Program::open(line)?;
        if key.algorithm() == Algorithm::Ethereum {
            return about(&program.name, || Err(Problem::KeptWallet));
        }
        Ok(Self { program, key, running: Mutex::default() })
    }

    fn ask(&self, message: &[u8]) -> Result<String, Problem> {
        let (asker, answer) = mpsc::channel();
        let asked = {
            let mut running = lock(&self.running);
            running.take_if(|it| lock(&it.owed).is_none());
            let running = match &mut *running {
                Some(running) => running,
                none => none.insert(Running::start(&self.program)?),
            };
            running.sent += 1;
            lock(&running.owed)
                .as_mut()
                .ok_or(Problem::StoppedServing)?
                .insert(running.sent, asker);
            let line = format!("{} {}\n", running.sent, hex::encode(message));
            running.lines.send(line).map_err(|_| Problem::StoppedServing)?;
            running.owed.clone()
        };
        answer.recv_timeout(PATIENCE).map_err(|why| {
            *lock(&asked) = None;
            if why == RecvTimeoutError::Timeout { timed_out() } else { Problem::StoppedServing }
        })
    }
}

impl Signer for KeptCommand {
    fn public_key(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, message: &[u8]) -> Result<Signature> {
        about(format_args!("signer command `{} serve`", self.program.name), || {
            verified(self.key, message, readings(self.ask(message)?.as_bytes()))
        })
    }
}

impl Running {
    fn start(Program { name, arguments }: &Program) -> Result<Self, Problem> {
        let mut command = Command::new(name);
        command.args(arguments).arg("serve").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let ((lines, unwritten), owed) =
            (mpsc::channel(), Arc::new(Mutex::new(Some(HashMap::new()))));
        let running = Self { child, lines, sent: 0, owed: owed.clone() };
        let write = |mut input: ChildStdin| {
            unwritten.into_iter().try_for_each(|line: String| input.write_all(line.as_bytes()))
        };
        thread::Builder::new().spawn(move || write(input))?;
        thread::Builder::new().spawn(move || {
            let mut output = BufReader::new(output);
            while pass_on_answer(&mut output, &owed).is_some() {}
            *lock(&owed) = None;
        })?;
        Ok(running)
    }
}

/// `None` at the end of the output, or at a line that answers nothing.
fn pass_on_answer(output: &mut BufReader<ChildStdout>, owed: &Owed) -> Option<()> {
    let mut line = String::new();
    output.take(MAX_LINE_BYTES).read_line(&mut line).ok()?;
    let (number, signature) = line.strip_suffix('\n')?.split_once(' ')?;
    lock(owed).as_mut()?.remove(&number.parse().ok()?)?.send(signature.into()).ok()
}

impl Drop for Running {
    fn drop(&mut self) {
        // Any child of its own then reads the end of its input.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
