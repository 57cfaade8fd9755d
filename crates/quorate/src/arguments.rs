//! Reads the command line, and repeats no secret that was put there by mistake.

use crate::{exit, terminal};
use quorate_keys::{holds_secret_key, shown};
use std::{env, process::ExitCode};

pub fn parse<C: clap::Parser>() -> Result<C, ExitCode> {
    let arguments = Vec::from_iter(env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let complaint = match misplaced_key(&arguments) {
        Some(place) => format!(
            "error: {place} is a private key itself; give the path of its file, or of its public key"
        ),
        None => match C::try_parse() {
            Ok(command) => return Ok(command),
            Err(why) if why.use_stderr() => without_secrets(why.render().to_string(), &arguments),
            Err(help) => help.exit(),
        },
    };
    terminal::note(complaint);
    Err(exit::USAGE.into())
}

/// No command takes one, and any might quote it, save it or send it.
fn misplaced_key(arguments: &[String]) -> Option<String> {
    let argument = arguments.iter().position(|it| holds_secret_key(it));
    argument.map(|at| format!("argument {at}")).or_else(|| {
        let mut ours =
            env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"QUORATE_"));
        let (name, _) = ours.find(|(_, value)| holds_secret_key(&value.to_string_lossy()))?;
        Some(name.to_string_lossy().into())
    })
}

/// The parser quotes an argument, or its value after `=`.
fn without_secrets(message: String, arguments: &[String]) -> String {
    let values = arguments.iter().flat_map(|it| {
        let after_signs = it.match_indices('=').take(2).map(|(at, _)| &it[at + 1..]);
        [it.as_str()].into_iter().chain(after_signs)
    });
    values.fold(message, |message, value| match message.contains(value) {
        true => message.replace(value, &shown(value)),
        false => message,
    })
}
