//! Wraps `quorate_client_core::surface` for `src/core.ts`. It names no operation, and imports nothing.
//!
//! The host writes into [`reserve`]'s buffer, and calls a function with the number of bytes. That
//! returns the length of its answer at [`output`]: a word, a space and JSON. The word is `error`, or the
//! name of a [`Step`].

use quorate_client_core::Error;
use quorate_client_core::surface::{self, Session, Step, Task};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// The host chooses the numbers.
#[derive(Default)]
struct State {
    input: Vec<u8>,
    output: Vec<u8>,
    sessions: BTreeMap<u32, Session>,
    tasks: BTreeMap<u32, Task>,
}

thread_local!(static STATE: RefCell<State> = RefCell::default());

fn answer(work: impl FnOnce(&mut State) -> Result<Step, Error>) -> usize {
    STATE.with_borrow_mut(|state| {
        let failed = |why: Error| ("error", why.to_json().into());
        let (word, json) = work(state).map_or_else(failed, Step::into_parts);
        state.output = [word.as_bytes(), b" ", &json].concat();
        state.output.len()
    })
}

/// An operation's name, a space and its arguments.
fn operation(input: &[u8]) -> (&str, &[u8]) {
    let mut parts = input.splitn(2, |it| *it == b' ');
    let name = parts.next().and_then(|it| str::from_utf8(it).ok());
    (name.unwrap_or_default(), parts.next().unwrap_or_default())
}

#[unsafe(no_mangle)]
extern "C" fn reserve(length: usize) -> *mut u8 {
    STATE.with_borrow_mut(|State { input, .. }| {
        input.resize(length.max(input.len()), 0);
        input.as_mut_ptr()
    })
}

#[unsafe(no_mangle)]
extern "C" fn output() -> *const u8 {
    STATE.with_borrow(|state| state.output.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn call(length: usize) -> usize {
    answer(|state| {
        let (name, arguments) = operation(&state.input[..length]);
        surface::call(name, arguments).map(Step::Done)
    })
}

#[unsafe(no_mangle)]
extern "C" fn open_session(length: usize, session: u32) -> usize {
    answer(|state| {
        state.sessions.insert(session, Session::new(&state.input[..length])?);
        Ok(Step::Done(b"null".into()))
    })
}

#[unsafe(no_mangle)]
extern "C" fn start_task(length: usize, session: u32, task: u32) -> usize {
    answer(|state| {
        let (name, arguments) = operation(&state.input[..length]);
        let started = state.sessions[&session].start(name, arguments);
        state.tasks.entry(task).or_insert(started).step(None)
    })
}

#[unsafe(no_mangle)]
extern "C" fn resume_task(length: usize, task: u32, ask: u32, has_failed: bool) -> usize {
    answer(|state| {
        let (task, body) = (state.tasks.get_mut(&task).expect("it runs"), &state.input[..length]);
        task.step(Some((ask, if has_failed { Err(body) } else { Ok(body) })))
    })
}

/// Drops a session or a task.
#[unsafe(no_mangle)]
extern "C" fn release(number: u32) {
    STATE.with_borrow_mut(|state| {
        state.sessions.remove(&number);
        state.tasks.remove(&number);
    });
}
