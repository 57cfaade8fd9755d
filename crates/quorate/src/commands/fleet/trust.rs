//! `quorate fleet trust`.

use crate::session::Session;
use crate::terminal;
use anyhow::Result;
use quorate_client::NodeEntry;
use quorate_session::fleet::TrustUpdate;
use serde_json::json;

pub async fn run(session: &Session, prune: bool) -> Result<()> {
    let update = session.fleet().trust_update(prune).await?;
    let TrustUpdate { added, dropped, distrusted, .. } = &update;

    let path = session.cluster_path()?;
    let changed = update.changes_anything();
    if changed {
        let row = |mark: &str, it: &NodeEntry| {
            [format!("{mark} node {}", it.id), it.address.clone(), it.key.to_string()]
        };
        let rows = dropped.iter().map(|it| row("-", it)).chain(added.iter().map(|it| row("+", it)));
        let mut shown = terminal::table(rows);
        for key in distrusted {
            shown += &format!("Receipts by {key} will no longer count.\n");
        }
        shown += if update.has_receipts {
            "The fleet committee's orders for this roster verify."
        } else {
            "WARNING: a fleet quorum signed for these nodes, but no node that you trust says that the order ran."
        };
        terminal::note(shown);
        session.confirm("Update the cluster file?")?;
        update.save()?;
    }
    let json = json!({
        "file": path.to_string_lossy(), "added": added, "dropped": dropped, "distrusted": distrusted,
    });
    session.print(&json, || {
        format!("{} {}", path.display(), if changed { "is updated" } else { "is up to date" })
    })
}
