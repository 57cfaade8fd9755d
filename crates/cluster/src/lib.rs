//! Founding a network, and running the nodes that one directory describes.
//!
//! A local cluster and one machine of a fleet are the same thing: a directory with a charter and
//! some nodes, which [`LocalCluster`] starts and stops. They differ only in who writes it.
//!
//! ```text
//! charter.json      the founding document, shared by the nodes
//! contacts.json     the nodes as of the last change, for those that join or lose their disks
//! cluster.toml      what clients need
//! stand-ins.json    after a restore: the nodes that have taken the places of the roster's
//! fleet/            keys of the fleet committee, where they were generated here
//! nodes/ID/         node.toml, node.key, node.log, node.pid, node.peers.json, and data/ with nothing but state
//! ```
//!
//! There is no supervisor: nodes outlive the command that started them, and one that exits stays
//! down. Production machines should run each node under their service manager.

#![warn(missing_docs)]

mod access;
mod authority;
mod backup;
mod command;
mod files;
mod fleet_file;
mod founding;
mod growth;
mod health;
mod layout;
mod local;
mod machines;
mod migration;
mod ports;
mod process;
mod retention;
mod revival;
mod sizing;
mod source;

pub use authority::authority_faults;
pub use backup::{
    BackupSummary, ShelfSummary, Suspects, check_fleet_is_off, prune_shelf, read_chains,
    take_backup, verify_backup, verify_shelf,
};
pub use command::{Args, Numbers, numbers, run};
pub use founding::LocalOptions;
pub use health::{Fork, Health, Obstacle, Remedy, ShardHealth, ShardState, Timeline, Upgrade};
pub use local::{LocalCluster, NodeStatus};
pub use ports::reserve_ports;
pub use retention::Retention;
pub use sizing::Expected;
