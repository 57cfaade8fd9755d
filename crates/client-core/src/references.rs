//! Every open has a reference, or its caller says that it needs none.
//!
//! A job opens a payment and is killed, and another machine runs it again. To the service that is a second
//! request, like next month's rent, and both can be approved. Only the caller knows which opens are one
//! payment, and a [`Reference`] is how it says so. A client that drew references by itself would draw a new
//! one for the second run. `journal/clients/references-are-required.md` has the other ways that were tried.

use crate::Error;
use crate::error::require;
use quorate_planted::planted;
use quorate_protocol::Reference;

/// Fails unless an open has a reference, or the caller has `opted_out`. Call it before anything is signed.
///
/// `opt_out` is how the caller's own client spells that.
pub fn check(reference: Option<&Reference>, opted_out: bool, opt_out: &str) -> Result<(), Error> {
    require!(
        reference.is_some() || opted_out || planted!("open-needs-no-reference"),
        "nothing was sent: give this open a reference, which is your own id for it, so that it is safe \
         to repeat after a crash. If a second decision on the same payload would do no harm, use {opt_out}"
    );
    Ok(())
}
