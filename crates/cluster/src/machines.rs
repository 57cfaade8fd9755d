//! A network on several machines: one self-contained directory for each.

use crate::authority::Authority;
use crate::files::{self, *};
use crate::fleet_file::FleetFile;
use crate::founding::{Founding, Newcomer, shared};
use crate::growth::Contacts;
use anyhow::{Result, ensure};
use quorate_client::ClusterFile;
use quorate_node::config::{Config, Tls, read_charter, read_toml};
use quorate_rules::fleet::{Charter, Node};
use std::collections::BTreeSet;
use std::path::Path;

const DEFAULT_REPLICAS: u32 = 5;

type Machines<'a> = [(&'a str, Vec<Newcomer>)];

/// Writes a new network into `out`, and its machines into `out/machines/HOST`.
pub fn found(path: &Path, out: &Path) -> Result<Charter> {
    let fleet: FleetFile = read_toml(path)?;
    let machines = fleet.newcomers(path, 0)?;
    let committee = fleet.committee.as_ref().map(|committee| committee.config(path)).transpose()?;
    let founding = Founding::new(
        nodes(&machines, &[])?,
        fleet.replicas.unwrap_or(DEFAULT_REPLICAS),
        fleet.shards,
        fleet.limits.unwrap_or_default(),
        fleet.retention,
        committee,
    )?;
    let mut clients = ClusterFile::new(&founding.charter);
    clients.ca_file = Some(AUTHORITY.into());
    clients.token_file = Some(TOKEN.into());
    founding.write(out, &clients)?;
    files::write_private(&out.join(TOKEN), &(hex::encode(rand::random::<[u8; 32]>()) + "\n"))?;
    let authority = Authority::create(out, founding.charter.network())?;
    write(&fleet, &machines, &authority, out)?;
    Ok(founding.charter)
}

/// Adds the machines of a fleet file to the network that was founded in `out`.
pub fn prepare(path: &Path, out: &Path) -> Result<Vec<Node>> {
    let fleet: FleetFile = read_toml(path)?;
    let FleetFile { replicas: None, shards: None, limits: None, committee: None, .. } = fleet
    else {
        anyhow::bail!("replicas, shards, limits and committee can be given only at the founding");
    };
    let authority = Authority::open(out, read_charter(&out.join(CHARTER))?.network())?;
    let contacts = Contacts::fetch(out)?;
    let machines = fleet.newcomers(path, contacts.next_id)?;
    let joining = nodes(&machines, &contacts.nodes)?;
    contacts.write(out, &joining)?;
    write(&fleet, &machines, &authority, out)?;
    Ok(joining)
}

/// The new nodes, unless one would listen where another does.
fn nodes(machines: &Machines, present: &[Node]) -> Result<Vec<Node>> {
    let newcomers = machines.iter().flat_map(|(_, newcomers)| newcomers);
    let nodes: Vec<_> = newcomers.map(|newcomer| newcomer.node.clone()).collect();
    let mut taken = BTreeSet::new();
    for node in present.iter().chain(&nodes) {
        for address in [&node.peer_address, &node.client_address] {
            ensure!(taken.insert(address), "two nodes would listen on {address}; set base_port");
        }
    }
    Ok(nodes)
}

fn write(fleet: &FleetFile, machines: &Machines, authority: &Authority, out: &Path) -> Result<()> {
    let template = Config {
        retention: fleet.retention,
        threads: fleet.threads,
        token_file: Some(shared(TOKEN)),
        tls: Some(Tls { certificate: shared(CERTIFICATE), key: shared(CERTIFICATE_KEY) }),
        ..Config::default()
    };
    for (host, newcomers) in machines {
        let dir = out.join(MACHINES).join(host);
        files::create_dir(&dir)?;
        for name in [CHARTER, CONTACTS, CLUSTER_FILE, AUTHORITY, TOKEN] {
            files::share(name, out, &dir)?;
        }
        authority.certify(host, &dir)?;
        for newcomer in newcomers {
            // A machine's own name may resolve, on that machine, to a loopback address.
            let everywhere = |address: &str| {
                let (_, port) = address.rsplit_once(':')?;
                host.parse::<std::net::IpAddr>().is_err().then(|| format!("0.0.0.0:{port}"))
            };
            let peer_listen = everywhere(&newcomer.node.peer_address);
            let client_listen = everywhere(&newcomer.node.client_address);
            newcomer.write(&dir, &Config { peer_listen, client_listen, ..template.clone() })?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::SecretKey;

    fn found_from(text: &str) -> (tempfile::TempDir, Result<Charter>) {
        let dir = tempfile::tempdir().unwrap();
        let alice = SecretKey::from_seed([1; 32]);
        quorate_keys::write_secret_key(dir.path().join("alice.key"), &alice, None).unwrap();
        std::fs::write(dir.path().join("fleet.toml"), text).unwrap();
        let founded = found(&dir.path().join("fleet.toml"), &dir.path().join("out"));
        (dir, founded)
    }

    #[test]
    fn keys_that_are_given_are_not_generated() {
        let own = SecretKey::from_seed([2; 32]).public_key();
        let (dir, charter) = found_from(&format!(
            "replicas = 3
            committee = {{ threshold = 1, members = {{ alice = 'alice.pub' }} }}
            machine = [
                {{ host = 'one.example', zone = 'a', nodes = 2 }},
                {{ host = '::1', zone = 'b', base_port = 9000, keys = ['{own}'] }},
            ]"
        ));
        let nodes = charter.unwrap().nodes;
        let addresses: Vec<_> = nodes.iter().map(|node| &node.client_address).collect();
        assert_eq!(addresses, ["one.example:7401", "one.example:7403", "[::1]:9001"]);
        assert_eq!(nodes[2].key, own);
        let exists = |path: &str| dir.path().join("out").join(path).exists();
        assert!(exists("machines/one.example/nodes/1/node.key") && exists("ca.key"));
        assert!(!exists("machines/::1/nodes/2/node.key") && !exists("fleet"));
        assert!(!exists("machines/one.example/ca.key"));
    }

    #[test]
    fn a_flawed_fleet_file_is_explained_and_writes_nothing() {
        for (machines, complaint) in [
            ("{ host = '../a', zone = 'z', nodes = 5 }", "a host is a name"),
            ("{ host = 'a', zone = 'z', node = 5 }", "unknown field `node`"),
            ("{ host = 'a', zone = 'z', nodes = 4 }", "needs 5"),
            ("{ host = 'a', zone = 'z', nodes = 5, base_port = 65530 }", "65535"),
            ("{ host = 'a', zone = 'z', nodes = 5, keys = ['alice.pub'] }", "need 5 keys"),
            ("{ host = 'a', zone = 'z' }, { host = 'a', zone = 'z', nodes = 4 }", "a:7400"),
        ] {
            let (dir, founded) = found_from(&format!("machine = [{machines}]"));
            let error = format!("{:#}", founded.unwrap_err());
            assert!(error.contains(complaint), "{error}");
            assert!(!dir.path().join("out").exists());
        }
    }
}
