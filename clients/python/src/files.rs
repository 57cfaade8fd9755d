//! Wraps the readers of `quorate_keys`, so that Python takes the same files as the command line.

use crate::raise;
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use quorate_client_core::Error::Invalid;
use quorate_keys::{Error, Problem};
use std::{io, path::PathBuf};

/// Its subject is the path, unless that may be the secret itself.
fn unreadable(error: Error) -> PyErr {
    let code = if let Problem::Io(why) = &error.problem { why.raw_os_error() } else { None };
    match code.filter(|_| !error.hides_subject()) {
        Some(code) => PyOSError::new_err((code, error.problem.to_string(), error.subject)),
        None => raise(Invalid(error.to_string())),
    }
}

/// Gives PKCS#8 in DER.
#[pyfunction]
pub fn read_private_key(
    py: Python<'_>,
    path: PathBuf,
    passphrase: Option<String>,
) -> PyResult<Vec<u8>> {
    let passphrase = || passphrase.ok_or_else(|| io::Error::other("none was given"));
    let key = py.detach(|| quorate_keys::read_secret_key(path, passphrase));
    Ok(key.map_err(unreadable)?.to_pkcs8_der().to_vec())
}

#[pyfunction]
pub fn read_public_key(py: Python<'_>, path: PathBuf) -> PyResult<String> {
    let key = py.detach(|| quorate_keys::read_public_key_file(path));
    Ok(key.map_err(unreadable)?.to_string())
}

/// Gives JSON.
#[pyfunction]
pub fn read_toml(py: Python<'_>, path: PathBuf) -> PyResult<String> {
    let table = py.detach(|| quorate_keys::read_toml::<serde_json::Value>(path));
    Ok(table.map_err(unreadable)?.to_string())
}

#[pyfunction]
pub fn read_tokens(py: Python<'_>, path: PathBuf) -> PyResult<Vec<String>> {
    let text = py.detach(|| quorate_keys::read_text(path)).map_err(unreadable)?;
    Ok(quorate_keys::tokens(&text).map(String::from).collect())
}
