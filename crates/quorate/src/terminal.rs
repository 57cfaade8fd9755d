//! The only way to the terminal. Results go to standard output; reviews, prompts and progress go
//! to standard error. Nothing that passes through here can move the cursor or reorder text.

mod narrator;
mod outlet;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use outlet::Outlet;
use serde::Serialize;
use std::fmt::Write as _;
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::time::Duration;
use unicode_width::UnicodeWidthStr;

pub use narrator::Narrator;
pub use quorate_client::visible::escape;

/// Each is set once that stream may no longer block.
static STDOUT: OnceLock<Outlet> = OnceLock::new();
static STDERR: OnceLock<Outlet> = OnceLock::new();

/// For a command whose work matters more than its log. What nobody reads may be lost from then on.
pub fn never_block() {
    STDOUT.get_or_init(|| Outlet::new(io::stdout()));
    never_block_on_notes();
}

/// The same for standard error alone, where standard output is a record that must be whole.
pub fn never_block_on_notes() {
    STDERR.get_or_init(|| Outlet::new(io::stderr()));
}

fn line(text: &str) -> String {
    escape(text.trim_end_matches([' ', '\n']), |c| c == '\n' || c == '\\') + "\n"
}

pub fn print(text: impl AsRef<str>) -> Result<()> {
    print_trusted(line(text.as_ref()).as_bytes())
}

/// Prints one line of JSON, in ASCII.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_trusted((ascii(serde_json::to_string(value)?) + "\n").as_bytes())
}

/// JSON escapes the controls below a space, but not the rest.
fn ascii(json: String) -> String {
    if json.bytes().all(|byte| byte < 0x7f) {
        return json;
    }
    json.encode_utf16().fold(String::new(), |mut ascii, unit| {
        match unit {
            ..0x7f => ascii.push(char::from(unit as u8)),
            _ => write!(ascii, "\\u{unit:04x}").expect("a string takes any text"),
        }
        ascii
    })
}

/// For bytes that hold nothing from outside.
pub fn print_trusted(bytes: &[u8]) -> Result<()> {
    if let Some(stdout) = STDOUT.get() {
        return Ok(stdout.write(bytes)?);
    }
    let mut stdout = io::stdout().lock();
    Ok(stdout.write_all(bytes).and_then(|()| stdout.flush())?)
}

pub fn note(text: impl AsRef<str>) {
    note_trusted(line(text.as_ref()).as_bytes());
}

/// For what the user's own program has written.
pub fn note_trusted(bytes: &[u8]) {
    // There is nowhere left to report a failure of standard error.
    _ = match STDERR.get() {
        Some(stderr) => stderr.write(bytes),
        None => io::stderr().write_all(bytes),
    };
}

/// Whether the person typed yes. None if nobody is there.
pub fn ask(question: &str) -> Result<Option<bool>> {
    write!(io::stderr(), "{} [y/N] ", line(question).trim_end())?;
    let mut answer = String::new();
    if io::stdin().read_line(&mut answer)? == 0 && !io::stdin().is_terminal() {
        note("");
        return Ok(None);
    }
    Ok(Some(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes")))
}

/// A spinner that counts, on a terminal only. It is erased when dropped.
pub fn progress(what: impl Into<String>, total: Option<usize>) -> ProgressBar {
    let template = match total {
        Some(_) => "{spinner} {msg} {human_pos}/{human_len} ({elapsed})",
        None => "{spinner} {msg} ({elapsed})",
    };
    let bar = ProgressBar::new(total.unwrap_or(0) as u64)
        .with_style(ProgressStyle::with_template(template).expect("a valid template"))
        .with_message(escape(&what.into(), |_| false))
        .with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(120));
    }
    bar
}

/// Aligns rows into columns. No cell can start a line of its own.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let tame = |row: [String; N]| row.map(|cell| escape(&cell, |c| c == '\\'));
    let rows: Vec<_> = rows.into_iter().map(tame).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].width()).max().unwrap_or(0));
    let aligned = |row: &[String; N]| {
        let pad =
            |(cell, width): (&String, usize)| cell.clone() + &" ".repeat(width - cell.width() + 2);
        row.iter().zip(widths).map(pad).collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(aligned).collect()
}

/// A table under its headings, or `empty` if it has no rows.
pub fn listing<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
    empty: &str,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    if rows.len() == 1 { format!("{empty}\n") } else { table(rows) }
}

pub fn indent(text: &str) -> String {
    text.lines().map(|line| format!("  {line}\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\u{1b}[2J\r\u{9b}\u{7f}\u{202e}\u{200b}é€😀";

    #[test]
    fn hostile_text_is_shown_and_not_obeyed() {
        assert_eq!(line(HOSTILE), "a\\u{1b}[2J\\r\\u{9b}\\u{7f}\\u{202e}\\u{200b}é€😀\n");
    }

    #[test]
    fn json_is_plain_ascii_and_means_the_same() {
        let json = ascii(serde_json::to_string(HOSTILE).unwrap());
        assert!(json.bytes().all(|byte| byte.is_ascii_graphic()));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE);
    }
}
