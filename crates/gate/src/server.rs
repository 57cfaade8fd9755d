//! The gate's Unix socket. Each connection carries one request and its answer.
//!
//! A fixed number of threads read and write, so a relay that stalls or floods can only delay payments.
//! The gate takes all the requests that have come while it was busy, and they share one sync of its record.

use crate::Gate;
use crate::clock::SAVE_EVERY_MS;
use anyhow::{Context, Result, bail, ensure};
use quorate_gate_api::{Answer, MAX_CALLS, MAX_LINE_BYTES, Request};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;
use std::{fs, thread};

const PATIENCE: Duration = Duration::from_secs(5);

type Call = (Request, Sender<Answer>);

/// Makes the socket, for the gate's user and group. It replaces one that a dead gate has left.
pub fn listen(path: &Path) -> Result<UnixListener> {
    let listen = || {
        if fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket()) {
            ensure!(UnixStream::connect(path).is_err(), "another gate is listening there");
            fs::remove_file(path)?;
        }
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o660))?;
        Ok(listener)
    };
    listen().with_context(|| format!("cannot listen at {}", path.display()))
}

/// Answers until the gate meets a fault.
pub fn serve(mut gate: Gate, listener: &UnixListener) -> Result<()> {
    let (calls, queue) = channel::<Call>();
    for _ in 0..MAX_CALLS {
        let (listener, calls) = (listener.try_clone()?, calls.clone());
        thread::spawn(move || {
            // A relay whose connection fails asks again.
            listener.incoming().flatten().for_each(|stream| _ = attend(&stream, &calls));
        });
    }
    // A gate that no relay calls must still keep its count of time.
    while let first @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
        queue.recv_timeout(Duration::from_millis(SAVE_EVERY_MS))
    {
        let (requests, callers): (_, Vec<_>) = first.into_iter().chain(queue.try_iter()).unzip();
        for (caller, answer) in callers.into_iter().zip(gate.handle(requests)?) {
            _ = caller.send(answer);
        }
    }
    bail!("the socket has closed")
}

fn attend(mut stream: &UnixStream, calls: &Sender<Call>) -> Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_LINE_BYTES as u64)).read_until(b'\n', &mut line)?;
    let answer = match serde_json::from_slice(&line) {
        _ if line.len() == MAX_LINE_BYTES => {
            Err(format!("a request has under {MAX_LINE_BYTES} bytes"))
        }
        Err(why) => Err(format!("the request is malformed: {why}")),
        Ok(request) => {
            let (caller, answer) = channel();
            calls.send((request, caller)).ok().context("the gate has stopped")?;
            answer.recv()?
        }
    };
    let mut line = serde_json::to_vec(&answer)?;
    line.push(b'\n');
    Ok(stream.write_all(&line)?)
}
