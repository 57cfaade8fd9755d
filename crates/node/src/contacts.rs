//! Follows `contacts.json` for as long as it names nodes that have not joined.
//!
//! After a power cut shards wait for every such node, since it may have joined by an order that the other
//! disks have lost. One that is taken off the list is forgotten here, as it would be by a restart.

use crate::backend::Node;
use crate::config::read_contacts;
use crate::input::Input;
use quorate_protocol::NodeId;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

const READ_EVERY: Duration = Duration::from_secs(1);

/// `contacts` are those that the file listed at the start.
pub async fn follow(path: PathBuf, mut contacts: Vec<NodeId>, node: Arc<Node>) {
    let mut read_as_of = None;
    loop {
        tokio::time::sleep(READ_EVERY).await;
        contacts.retain(|id| *id >= node.next_node());
        if contacts.is_empty() {
            return;
        }
        let changed_at = std::fs::metadata(&path).and_then(|it| it.modified()).ok();
        if changed_at == read_as_of {
            continue;
        }
        // A file that is being edited is read again.
        let Ok(listed) = read_contacts(&path) else { continue };
        read_as_of = changed_at;
        let dropped = contacts.extract_if(.., |id| listed.iter().all(|it| it.id != *id));
        node.dropped_contacts.lock().expect("no holder panics").extend(dropped);
        node.input_queue.push(Input::Forget(node.withdrawn_contacts()));
    }
}
