//! What a client may believe: the nodes' keys, each committee's epochs, and certificates.

mod attested;
mod certificate;
mod committee;
mod pages;
mod reader;
mod roster;

pub use attested::{Attested, Challenge};
pub use certificate::VerifiedCertificate;
pub use committee::{Asked, Committee, Committees};
pub use pages::check_shards;
pub use reader::Reader;
pub use roster::{Fleet, Learned, Roster};

use crate::Error;
use quorate_protocol::proof::{Receipt, Trust};

/// A proof with such a receipt would not verify either. This tells its holder why.
pub(crate) fn check_giver(trust: &Trust, Receipt { key, .. }: &Receipt) -> Result<(), Error> {
    let why = match trust.distrusted.contains(key) {
        true => format!("the receipt is from {key}, which is distrusted"),
        false if trust.accepts(key) => return Ok(()),
        false => "the receipt is not from a node that is known to the roster".into(),
    };
    Err(Error::Untrusted(why))
}
pub(crate) use roster::departed_in;
