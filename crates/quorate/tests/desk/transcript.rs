//! Runs the `console` blocks of a page and holds the page to what really happens.
//!
//! `$ ` starts a command and `> ` continues it. The lines after it must appear in its output, in
//! order. `...` stands for any text. A run of twelve or more hex digits stands for whatever digits
//! appear in its place, from then on, in commands too. A command must succeed unless the page
//! shows an `error:`. Every question is answered `y`, and an `export` holds for the whole page.

use super::Desk;
use regex::{Captures, Regex};
use std::collections::HashMap;

impl Desk {
    /// Follows the section of `page` under `heading`, or all of it if that is empty.
    pub fn follow(&self, page: &str, heading: &str) {
        let section = match heading {
            "" => page,
            _ => page.split("\n## ").find(|section| section.starts_with(heading)).expect(heading),
        };
        let blocks =
            section.split("```console").skip(1).map(|rest| rest.split("```").next().unwrap());
        let steps: Vec<_> = blocks.flat_map(|block| block.split("\n$ ").skip(1)).collect();
        assert!(!steps.is_empty(), "no commands under {heading:?}");
        let hex = Regex::new("[0-9a-f]{12,}").unwrap();
        let mut real = HashMap::<String, String>::new();
        let exports = page.lines().filter_map(|line| line.strip_prefix("$ export "));
        let exports: String = exports.map(|setting| format!("export {setting}\n")).collect();
        for step in steps {
            let step = step.replace("\n> ", "\0");
            let (command, expected) = step.split_once('\n').unwrap_or((&step, ""));
            let command = hex
                .replace_all(command, |digits: &Captures| real[&digits[0]].clone())
                .replace('\0', "\n");
            let (code, output) = self
                .run(&format!("unset QUORATE_NO_REFERENCE; {exports}echo y | {{\n{command}\n}}"));
            let output = output.replace("[y/N] ", "[y/N] y\n");
            println!("$ {command}\n{output}");
            assert_eq!(code != 0, expected.contains("error:"), "`{command}` exited with {code}");
            let mut lines = output.lines().map(squeeze);
            for line in
                expected.lines().map(squeeze).filter(|line| !line.is_empty() && line != "...")
            {
                let pattern = regex::escape(&line).replace(r"\.\.\.", ".*");
                let pattern =
                    hex.replace_all(&pattern, |digits: &Captures| match real.get(&digits[0]) {
                        Some(known) => format!("({known})"),
                        None => format!("([0-9a-f]{{{}}})", digits[0].len()),
                    });
                let pattern = Regex::new(&format!("^{pattern}$")).unwrap();
                let Some(actual) = lines.find(|line| pattern.is_match(line)) else {
                    panic!("`{command}` did not print: {line}");
                };
                let found = pattern.captures(&actual).unwrap();
                for (shown, digits) in hex.find_iter(&line).zip(found.iter().skip(1).flatten()) {
                    real.insert(shown.as_str().into(), digits.as_str().into());
                }
            }
        }
    }
}

fn squeeze(line: &str) -> String {
    line.split_whitespace().collect::<Vec<_>>().join(" ")
}
