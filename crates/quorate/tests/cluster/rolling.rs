//! A rolling upgrade by the runbook, between any two releases.

use crate::harness::{BINARY, Network, run, until};
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Level;

const FINISH: &str = "fleet finish-upgrade --key fleet/operator.key --yes";

/// How a shell runs a release's `quorate`, and the highest level that it speaks.
pub struct Release {
    pub command: String,
    pub level: Level,
}

/// What befalls a node between two of its starts.
#[derive(Clone, Copy)]
enum Way {
    Stopped,
    Killed,
    OldDisk,
    EmptyDisk,
}

const WAYS: [Way; 5] = [Way::Stopped, Way::Killed, Way::OldDisk, Way::Stopped, Way::EmptyDisk];

impl Network {
    fn shell(&self, script: &str) -> String {
        let quorate = format!(
            "quorate() {{ QUORATE_HOME=home QUORATE_CLUSTER=cluster.toml '{BINARY}' \"$@\"; }}"
        );
        run("bash", &["-ec", &format!("{quorate}; {script}")], self.dir.path())
    }

    /// The whole machine goes back, with what it keeps beside its data.
    fn put_back_old_disk(&self, id: NodeId) {
        self.shell(&format!("rm -r nodes/{id}/data; cp -a old-{id}/* nodes/{id}"));
    }

    fn start_release(&self, id: NodeId, release: &Release) {
        self.shell(&format!("{} cluster start --dir . {id}", release.command));
    }

    fn install(&self, id: NodeId, release: &Release, way: Way) {
        self.quorate(&format!("fleet can-stop {id} --wipe --wait 5min"));
        match way {
            Way::Stopped => self.cluster.stop(id).unwrap(),
            _ => self.kill([id]),
        }
        match way {
            Way::OldDisk => self.put_back_old_disk(id),
            Way::EmptyDisk => std::fs::remove_dir_all(self.data_dir(id)).unwrap(),
            Way::Stopped | Way::Killed => {}
        }
        self.shell(&format!(
            "if mkdir old-{id}; then cp -a nodes/{id}/{{data,node.peers.json}} old-{id}; fi"
        ));
        self.start_release(id, release);
        self.quorate("fleet status --healthy --wait 5min");
    }

    fn roll(&self, release: &Release) {
        (0..).zip(WAYS).for_each(|(id, way)| self.install(id, release, way));
    }

    fn have_all_disks(&self, level: Level) -> bool {
        let owner = |id| std::fs::read_to_string(self.data_dir(id).join("owner")).unwrap();
        (0..5).all(|id| owner(id).starts_with(&format!("quorate/{level} ")))
    }
}

/// The committees sign for the generation of their founding throughout, and take no `interrupted`.
pub fn roll_forward_back_and_forward_and_finish(network: &Network, old: &Release, new: &Release) {
    let mut committees = network.found_committees();
    network.work_during(&mut committees, || {
        (0..4).for_each(|id| network.install(id, new, Way::Stopped));
        assert!(network.quorate("fleet status").contains("the new release is not yet on node 4"));
        let said = network.shell(&format!("! quorate {FINISH} 2>&1"));
        assert!(said.contains("node 4 runs"), "{said}");
        network.install(4, new, Way::Killed);
        network.roll(old);
        network.roll(new);
        assert!(network.have_all_disks(old.level));
        assert!(network.quorate("fleet status").contains("you can still go back"));

        network.quorate(FINISH);
        until("every disk has the new level", || network.have_all_disks(new.level));
        network.roll(new);
        assert!(network.have_all_disks(new.level));
        assert!(!network.quorate("fleet status").contains("upgrade"));

        network.cluster.stop(2).unwrap();
        let said =
            network.shell(&format!("! {} node --config nodes/2/node.toml 2>&1", old.command));
        assert!(said.contains("a later release has raised its level"), "{said}");
        network.put_back_old_disk(2);
        network.start_release(2, old);
        until("it is turned away", || network.log(2).contains("upgrade the older one"));
        network.kill([2]);
        network.start_release(2, new);
        network.quorate("fleet status --healthy --wait 5min");
    });
    network.work(&mut committees);
    network.check(&committees);
    network.quorate("audit export c0 --out c0.jsonl");
}
