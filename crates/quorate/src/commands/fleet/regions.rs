//! `quorate fleet leading-zones`, and what the status says of each zone.

use super::{HowChanged, give};
use crate::describe::count;
use crate::session::Session;
use crate::terminal::escape;
use anyhow::Result;
use quorate_protocol::fleet::{Regions, ZoneView};

#[derive(clap::Args)]
pub struct Args {
    /// The clients' zone, and then its nearest neighbour [default: show the present ones]
    #[arg(value_name = "ZONE", value_delimiter = ',')]
    zones: Vec<String>,
    /// Let all zones lead alike
    #[arg(long, conflicts_with = "zones")]
    none: bool,
    #[command(flatten)]
    how: HowChanged,
}

pub async fn run(session: &Session, Args { zones, none, how }: Args) -> Result<()> {
    if zones.is_empty() && !none {
        let zones = session.fleet().confirmed().await?.regions.unwrap_or_default().leading_zones;
        return session.print(&zones, || match &zones[..] {
            [] => "all zones lead alike".into(),
            zones => names(zones, ", "),
        });
    }
    give(session, session.fleet().lead_in(zones, how.allow_fatal_zone).await?, "", &how.how).await
}

fn names(zones: &[String], between: &str) -> String {
    escape(&zones.join(between), |_| false).to_string()
}

/// The lines of the status. A fleet of one zone has none.
pub(super) fn facts(regions: &Regions) -> Vec<(&'static str, String)> {
    let Regions { leading_zones, advised_zones, zones } = regions;
    let mut facts = Vec::new();
    if !leading_zones.is_empty() {
        facts.push(("leading zones", names(leading_zones, ", ")));
    }
    if zones.len() > 1 {
        facts.extend(zones.iter().map(|zone| ("zone", describe(zone))));
    }
    if !advised_zones.is_empty() {
        let zones = names(advised_zones, " ");
        let advice = format!(
            "these zones are far apart, so name your clients' zone and its neighbour, as in `quorate fleet leading-zones {zones}`"
        );
        facts.push(("to answer sooner", advice));
    }
    facts
}

fn describe(ZoneView { name, nodes, leads, round_trips }: &ZoneView) -> String {
    let (nodes, leads) = (count(*nodes as usize, "node"), count(*leads as usize, "shard"));
    let others = round_trips.iter().filter(|it| it.to != *name);
    let trips = String::from_iter(others.map(|it| format!(", {} ms to {}", it.ms, it.to)));
    escape(&format!("{name}: {nodes}, leading {leads}{trips}"), |_| false).to_string()
}
