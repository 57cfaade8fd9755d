//! Wraps `quorate_client_core::surface`. Other Python threads run while the core verifies.

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use quorate_client_core::surface::{self, Step};
use std::sync::Mutex;

pyo3::create_exception!(_core, CoreError, PyException, "Its one argument is the core's JSON.");

/// A shorter call takes less time than it does to win the interpreter back.
const LONG_CALL_BYTES: usize = 1024;

fn raise(error: quorate_client_core::Error) -> PyErr {
    CoreError::new_err(error.to_json())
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
    use super::{CoreError, Session, Task, call};
}
