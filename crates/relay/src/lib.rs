//! The executor of vaults: it carries proofs to the gate, and the gate's votes and transactions away from it.
//!
//! Nothing rests on it, so it holds no key, and it keeps no file. The gate's record says what is owed, and an
//! account's nonce says what is mined. A restart, a dropped transaction and a reorganisation of the chain
//! therefore need no code of their own: each is only a nonce that has yet to be used.
//!
//! | Module | Job |
//! |---|---|
//! | `relay`, `lane` | Three tasks for each vault, of which the gate's inbox wakes the first |
//! | `deciding` | The first shows the gate each decision, and casts its votes |
//! | `offering` | Which approvals can be mined now |
//! | `sending`, `settling` | The second sends transactions, asks for higher fees, and tells of those that are final |
//! | `teaching`, `stops` | The third gives the gate links, policies, the roster and stops as soon as the fleet has them |
//! | `judging` | What the chain says of a payment |
//! | [`status`] | Whether a reference was paid, for backends and auditors |
//! | `gate`, [`ethereum`], `node` | The two connections |
//!
//! [`offers`], [`Sender`] and [`ethereum::Ethereum::judge`] know the gate only through [`Books`], and the chain
//! only through [`ethereum::Node`]. So a seeded test drives them as they are shipped.
//!
//! `journal/payments/the-relay.md` has the reasons for this design.

#![warn(missing_docs)]

mod deciding;
pub mod ethereum;
mod gate;
mod judging;
mod lane;
mod listening;
mod monitor;
mod node;
mod offering;
mod relay;
mod sending;
mod settling;
pub mod status;
mod stops;
mod teaching;

pub use gate::GateSocket;
pub use judging::Finding;
pub use offering::{Offers, offers};
pub use relay::{Event, Host, Options, Relay};
pub use sending::{Books, Sender};

use std::time::Duration;

/// A client that trusts the system's certificate authorities, and follows no redirect.
fn http_client(timeout: Duration) -> anyhow::Result<reqwest::Client> {
    let mut authorities = rustls::RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder =
        reqwest::Client::builder().use_preconfigured_tls(quorate_client::tls_trusting(authorities));
    Ok(builder.redirect(reqwest::redirect::Policy::none()).timeout(timeout).build()?)
}

/// Reads a URL, without repeating it in an error, since it may hold a provider's key.
fn http_url(text: &str) -> anyhow::Result<reqwest::Url> {
    let url = reqwest::Url::parse(text).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
    url.ok_or_else(|| anyhow::anyhow!("a URL must start with http:// or https://"))
}
