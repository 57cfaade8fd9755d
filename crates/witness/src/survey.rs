//! Fleet status: one wave that collects a few bytes from every node it reaches.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::message::Ask;
use crate::{Event, Token};

/// A survey ends when every node has answered or is thought dead, and at the latest after this long
/// for each level of the overlay and once more.
const SURVEY_MS_PER_LEVEL: u64 = 500;

#[derive(Default)]
pub(crate) struct Surveys {
    /// A survey's token is the id of its wave.
    deadlines: BTreeMap<Token, u64>,
}

impl Surveys {
    pub fn start(&mut self, cx: &mut Context) -> Token {
        let token = Token(cx.launch(Ask::Survey));
        let levels = u64::from(cx.fleet.newest_overlay().depth());
        self.deadlines
            .insert(token, cx.now + SURVEY_MS_PER_LEVEL * (1 + levels) + cx.peers.patience());
        token
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.deadlines.retain(|&token, &mut deadline| {
            let is_over = cx.now >= deadline || cx.waves.is_settled(token.0);
            if is_over {
                let statuses = cx.waves.tally(token.0).statuses.clone().into_iter().collect();
                cx.events.push_back(Event::Surveyed { token, statuses });
                cx.waves.release(token.0);
            }
            !is_over
        });
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.deadlines.values().copied().min()
    }
}
