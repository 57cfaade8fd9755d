//! Bugs that are still open. Where it can, a test first shows that all is well without the bug's trigger.

mod rebuilds;
mod timelines;
