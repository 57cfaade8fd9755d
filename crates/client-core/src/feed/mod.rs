//! The feed of outcomes as a payer needs it.
//!
//! The host fetches each shard's pages, starting with [`FeedOptions::first_query`]. It has each
//! [checked](CheckedPage::of), on any thread, and gives it to one [`Payer`], which hands over only what
//! may be acted on now.

mod checked;
mod footing;
mod payer;
mod place;
mod word;

pub use checked::{CheckedPage, Notes, why_gone};
pub use footing::Footing;
pub use payer::{Page, Payer, PayerOptions};
pub use place::{Bookmarks, FeedOptions, Place};
pub use word::{LOOK_EVERY_MS, Wait, Word};
