//! Runs the commands of `docs/tutorial.md`, and reads the examples of `docs/payments.md`.

use crate::desk::Desk;
use crate::rig::TOOLS;
use quorate_policy::{Policy, Transfer};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const PAGE: &str = include_str!("../../../../docs/payments.md");

/// Ends the programs that the page has started, if it fails before it does so itself.
struct Tidy(Desk);

impl Drop for Tidy {
    fn drop(&mut self) {
        self.0.run("[ ! -e pids ] || kill $(cat pids)");
    }
}

#[test]
fn the_tutorial_is_true() {
    Tidy(Desk::new()).0.follow(&format!("$ export PATH={TOOLS}:$PATH\n{TUTORIAL}"), "");
}

#[test]
fn the_examples_on_the_page_on_payments_agree() {
    let block = |kind| PAGE.split_once(kind).unwrap().1.split_once("```").unwrap().0;
    let transfer = Transfer::parse(block("```json").as_bytes()).unwrap().unwrap();
    assert_eq!(Policy::parse(block("```toml")).unwrap().words(&transfer), "20 ETH to Acme");
}
