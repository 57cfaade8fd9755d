//! Wraps `quorate_client_core::surface`. Other Python threads run while the core verifies.

mod files;

use pyo3::prelude::*;
use quorate_client_core::surface::{self, Step};
use std::sync::Mutex;

/// A shorter call takes less time than it does to win the interpreter back.
const LONG_CALL_BYTES: usize = 1024;

/// The package makes its own exception of the core's JSON.
fn raise(error: quorate_client_core::Error) -> PyErr {
    Python::attach(|py| {
        let errors = py.import("quorate.errors");
        let made = errors.and_then(|it| it.call_method1("from_core", (error.to_json(),)));
        made.map_or_else(|why| why, PyErr::from_value)
    })
}

#[pyfunction]
fn call(py: Python<'_>, name: &str, arguments: &[u8]) -> PyResult<Vec<u8>> {
    let run = || surface::call(name, arguments);
    if arguments.len() < LONG_CALL_BYTES { run() } else { py.detach(run) }.map_err(raise)
}

#[pyclass(frozen)]
struct Session(surface::Session);

#[pymethods]
impl Session {
    #[new]
    fn new(trust: &[u8]) -> PyResult<Self> {
        surface::Session::new(trust).map(Self).map_err(raise)
    }

    fn start(&self, name: &str, arguments: &[u8]) -> Task {
        Task(self.0.start(name, arguments).into())
    }
}

#[pyclass(frozen)]
struct Task(Mutex<surface::Task>);

#[pymethods]
impl Task {
    /// Takes the answer to the ask `id`, except at first. Gives the name and the JSON of a `Step`.
    #[pyo3(signature = (id = None, body = &b""[..], has_failed = false))]
    fn step(
        &self,
        py: Python<'_>,
        id: Option<u32>,
        body: &[u8],
        has_failed: bool,
    ) -> PyResult<(&'static str, Vec<u8>)> {
        let answer = id.zip(Some(if has_failed { Err(body) } else { Ok(body) }));
        let run = || self.0.lock().expect("it has not panicked").step(answer);
        let step = if body.len() < LONG_CALL_BYTES { run() } else { py.detach(run) };
        step.map(Step::into_parts).map_err(raise)
    }
}

#[pymodule]
mod _core {
    #[pymodule_export]
    use super::files::{read_private_key, read_public_key, read_tokens, read_toml};
    #[pymodule_export]
    use super::{Session, Task, call};
}
