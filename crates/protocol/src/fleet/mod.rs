//! Which nodes make up a network, and how its fleet committee changes that.

mod charter;
mod chooser;
mod history;
mod leading;
mod level;
mod news;
mod order;
mod plan;
mod rebuild;
mod regions;
mod roster;
mod shelf;
mod spread;
mod zones;

pub use charter::Charter;
pub use chooser::Chooser;
pub use history::{RosterHistory, RosterReceipt};
pub use leading::check_leading_zones;
pub use level::{LEVEL, Level, OLDEST_LEVEL, TRIAL_LEVEL, since};
pub use news::RosterNews;
pub use order::{Order, SignedOrder};
pub(crate) use plan::{Derived, Plan};
pub use regions::{Regions, RoundTrip, ZoneView};
pub(crate) use roster::Ordered;
pub use roster::{FleetError, MAX_NODES, Node, Roster};
pub use shelf::ShelfTerms;
pub use spread::{Domain, half_or_more, outlive_any_machine};
pub use zones::{LEAST_ZONES, fatal_zones, has_enough_zones, most_excused};
