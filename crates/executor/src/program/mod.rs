//! The program that acts on approvals, started for each or once for all.

mod coprocess;
mod pipe;

pub use coprocess::{Bystander, Coprocess};

use crate::machine::Answer;
use anyhow::{Result, anyhow, ensure};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use quorate_client::Permit;
use quorate_planted::planted;
use quorate_programs::{Command, Ended, Guard, Tree};
use quorate_protocol::Id;
use rustix::fs::{MemfdFlags, memfd_create};
use std::os::unix::fs::FileExt;
use std::{cell::RefCell, collections::HashMap, ffi::OsString, fs::File};
use tokio::sync::oneshot;

/// The permit lapsed before the program had any of this line.
#[derive(Debug, thiserror::Error)]
#[error("its read had grown too old")]
struct Unsent(String);

pub(crate) struct Program {
    words: Vec<OsString>,
    guard: Guard,
    coprocess: Option<Coprocess>,
    /// Without a coprocess: the payments that run. To drop one's entry ends it.
    running: RefCell<HashMap<Id, oneshot::Sender<()>>>,
}

impl Program {
    pub fn start(words: Vec<OsString>, is_long_lived: bool, guard: Guard) -> Result<Self> {
        let own = words.clone();
        let coprocess =
            is_long_lived.then(|| Coprocess::new(move || Command::new(&own), guard.clone()));
        coprocess.iter().try_for_each(Coprocess::start)?;
        Ok(Self { words, guard, coprocess, running: RefCell::default() })
    }

    /// Gives it the lines while `permit` is good, and returns a future of each one's answer.
    pub fn give(
        &self,
        lines: Vec<(Id, String)>,
        permit: Permit,
    ) -> Vec<LocalBoxFuture<'_, (Id, Answer)>> {
        let give = |(id, line)| {
            let judge = move |result: Result<()>| match result {
                Ok(()) => (id, Answer::Done),
                Err(why) if why.is::<Bystander>() => (id, Answer::Cut),
                Err(why) => match why.downcast() {
                    Ok(Unsent(line)) => (id, Answer::Unsent(line)),
                    Err(why) => (id, Answer::Failed(format!("decision {id}: {why:#}"))),
                },
            };
            match &self.coprocess {
                None => self.run(id, line, permit).map(judge).boxed_local(),
                Some(coprocess) => coprocess
                    .send(id, line, Some(permit))
                    .map(|it| is_done(&it?))
                    .map(judge)
                    .boxed_local(),
            }
        };
        lines.into_iter().map(give).collect()
    }

    fn run(&self, id: Id, line: String, permit: Permit) -> impl Future<Output = Result<()>> {
        let (keep, is_dropped) = oneshot::channel();
        self.running.borrow_mut().insert(id, keep);
        let tree = whole_input(&line).and_then(|input| {
            let mut command = Command::new(&self.words);
            command.stdin(input);
            let is_blind = planted!("executor-launches-on-a-lapsed-permit");
            let may_start = move || permit.is_good() || is_blind;
            Ok(Tree::start_if(command, Some(self.guard.clone()), may_start)?.ok_or(Unsent(line))?)
        });
        let run = async move {
            let mut tree = tree?;
            let ended = tokio::select! {
                ended = tree.run(&[], 0) => ended.map_err(anyhow::Error::from),
                _ = is_dropped => Err(Bystander("the program was ended".into()).into()),
            };
            if matches!(ended, Ok(Ended::Well(_))) {
                return Ok(());
            }
            // Otherwise a child could still be paying when the payment is tried again.
            tree.end().await;
            let Ended::Badly(status) = ended? else { unreachable!("its output is not read") };
            Err(anyhow!("the program failed ({status})"))
        };
        run.inspect(move |_| drop(self.running.borrow_mut().remove(&id)))
    }

    /// Starts a long-lived program again if it has ended, and then [`Coprocess::probe`]s it.
    pub fn probe(&self) -> Result<impl Future<Output = bool> + use<>> {
        let coprocess = self.coprocess.as_ref().expect("only a long-lived program is probed");
        coprocess.start().map(|()| coprocess.probe())
    }

    /// Whether a long-lived program needs a [`Self::probe`] to start it again.
    pub fn has_ended(&self) -> bool {
        self.coprocess.as_ref().is_some_and(Coprocess::has_ended)
    }

    /// Ends whatever works on this payment.
    pub fn kill(&self, id: Id) {
        self.running.borrow_mut().remove(&id);
        self.coprocess.iter().for_each(|it| it.kill(id));
    }

    /// Ends all of it. Each answer that is owed still comes.
    pub async fn finish(&self) {
        self.running.take();
        if let Some(coprocess) = &self.coprocess {
            coprocess.finish().await;
        }
    }
}

/// It is written before the program starts, which so has its whole line even if the executor is killed.
fn whole_input(line: &str) -> Result<File> {
    let input = File::from(memfd_create("approval", MemfdFlags::CLOEXEC)?);
    input.write_all_at(format!("{line}\n").as_bytes(), 0)?;
    Ok(input)
}

fn is_done(answer: &str) -> Result<()> {
    ensure!(answer.is_empty(), "the program printed {answer:?} after the id");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_client_core::Moment;

    #[tokio::test]
    async fn no_program_is_launched_on_a_permit_that_has_lapsed() {
        let folder = tempfile::tempdir().unwrap();
        let paid = folder.path().join("paid");
        let (guard, _child) = Guard::start(Command::new(&["cat".into()]), None).unwrap();
        let program =
            Program::start(vec!["touch".into(), paid.clone().into()], false, guard).unwrap();
        let lapsed = Permit::since(Moment { wall_ms: 0, ..Moment::now() });
        let id = "0".repeat(80).parse().unwrap();
        let (_, answer) = program.give(vec![(id, "a line".into())], lapsed).remove(0).await;
        assert!(matches!(answer, Answer::Unsent(line) if line == "a line"));
        assert!(!paid.exists());
    }
}
