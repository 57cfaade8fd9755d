//! Vaults with real processes: a node, the gate on SoftHSM, the relay, and a local Ethereum chain.

mod alerts;
mod audits;
#[path = "../users/new_values/relay.rs"]
mod balancer;
#[path = "../desk/mod.rs"]
mod desk;
mod faults;
mod formats;
mod identity;
mod losses;
mod manual;
mod outages;
#[path = "../cluster/prometheus.rs"]
mod prometheus;
mod rig;
mod tokens;
mod transfers;
mod words;
