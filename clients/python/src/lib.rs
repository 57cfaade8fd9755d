//! Wraps `quorate_client_core::surface`. Other Python threads run while the core verifies.

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use quorate_client_core::surface::{self, Resume, Step};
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
    /// Gives whether it is done, and then its result or else the next read.
    #[pyo3(signature = (*, body = None, failure = None))]
    fn step(
        &self,
        py: Python<'_>,
        body: Option<&[u8]>,
        failure: Option<&[u8]>,
    ) -> PyResult<(bool, Vec<u8>)> {
        let resume = body.map(Resume::Body).or(failure.map(Resume::Failure));
        let run =
            || self.0.lock().expect("it has not panicked").step(resume.unwrap_or(Resume::Start));
        let is_long = body.is_some_and(|it| it.len() >= LONG_CALL_BYTES);
        Ok(match if is_long { py.detach(run) } else { run() }.map_err(raise)? {
            Step::Get(read) => (false, read),
            Step::Done(result) => (true, result),
        })
    }
}

#[pymodule]
mod _core {
    #[pymodule_export]
    use super::{CoreError, Session, Task, call};
}
