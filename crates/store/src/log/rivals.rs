//! Finds the end of a second log among a store's segments.
//!
//! The highest number is taken for the end of the log, and what its catalog does not name is garbage. So
//! another store's segment would have the store's own deleted. It shows by the open segment below it.

use super::follow::{Followed, follow};
use super::recover::{SegmentHead, read_head_with_any_roll};
use super::sealed::Sealed;
use super::twin::Twin;
use super::{FIRST_OWN_SEGMENT, NEARBY_SEGMENTS};
use crate::files::{Dir, FileName};
use crate::{Error, unless_damaged};
use std::collections::BTreeSet;

/// `numbers` are those of the segments and twins among `names`. This writes nothing.
pub fn check_for_one_log(
    dir: &Dir,
    names: &BTreeSet<FileName>,
    numbers: &BTreeSet<u64>,
) -> Result<(), Error> {
    let path = |number| match FileName::Segment(number) {
        segment if names.contains(&segment) => dir.path_of(segment),
        _ => dir.path_of(FileName::Twin(number)),
    };
    let Some(&newest) = numbers.last() else { return Ok(()) };
    for (&last, &next) in numbers.iter().zip(numbers.iter().skip(1)) {
        let may_be_foreign = is_far(last, next) || newest < FIRST_OWN_SEGMENT;
        if may_be_foreign && ends_another_log(dir, names, [last, next, newest])? {
            if let Some(unread) = dir.unread.files().pop_first() {
                return Err(dir.damaged(unread, "the drive cannot read a part of it"));
            }
            return Err(Error::TwoLogs { first: path(last), second: path(next) });
        }
    }
    Ok(())
}

/// Whether two segment numbers are too far apart to be neighbours in one log. Stores that draw their numbers may draw
/// them close together, so there any gap counts.
fn is_far(last: u64, next: u64) -> bool {
    next - last > if last < FIRST_OWN_SEGMENT { NEARBY_SEGMENTS } else { 1 }
}

fn ends_another_log(
    dir: &Dir,
    names: &BTreeSet<FileName>,
    [last, next, newest]: [u64; 3],
) -> Result<bool, Error> {
    let is_far = is_far(last, next);
    let sealed = dir.open_unchecked(FileName::Segment(last)).and_then(Sealed::open);
    if unless_damaged(sealed)?.is_some() || Twin::read(dir, last)?.has_seal() {
        return Ok(false);
    }
    let head = |number| {
        let file = dir.open_unchecked(FileName::Segment(number));
        unless_damaged(file.and_then(|it| read_head_with_any_roll(&it)))
    };
    let is_named_by_newest =
        || Ok::<_, Error>(head(newest)?.is_some_and(|it| it.catalog.needs_segment(last)));
    let Some(SegmentHead { catalog, .. }) = head(next)? else {
        // A segment that was rewritten has no head.
        return Ok(is_far && !is_named_by_newest()?);
    };
    let is_named = catalog.needs_segment(last) || catalog.is_outline && is_named_by_newest()?;
    let lacks_files = |it: Followed| it.next.files().any(|name| !names.contains(&name));
    Ok(match unless_damaged(follow(dir, last))? {
        // A crash came before the seal of `last`.
        Some(found) if found.next.is_same_as(&catalog) => false,
        _ if is_far && !is_named => true,
        // If `last` was only cut short, the newest segment finds its other files here.
        Some(found) if found.ends_cleanly => {
            unless_damaged(follow(dir, newest))?.is_some_and(lacks_files)
        }
        _ => false,
    })
}
