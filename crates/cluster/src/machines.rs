//! A network on several machines: one self-contained directory for each.

use crate::access::Access;
use crate::authority::Authority;
use crate::files::{self, *};
use crate::fleet_file::FleetFile;
use crate::founding::{Founding, Newcomer, shared};
use crate::growth::{self, Contacts};
use crate::layout;
use anyhow::{Context, Result, ensure};
use quorate_client::ClusterFile;
use quorate_node::config::{Config, Tls, read_charter, read_toml};
use quorate_protocol::fleet::{Charter, Node};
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
        fleet.expected.unwrap_or_default(),
        fleet.limits.unwrap_or_default(),
        fleet.retention.unwrap_or_default().duration(),
        committee,
    )?
    .led_in(fleet.leading_zones.clone().unwrap_or_default())?;
    if !fleet.allow_crowding {
        layout::check_spread(&founding.charter.roster(), &founding.charter.nodes)?;
        layout::check_promise_of_zones(&founding.charter)?;
    }
    founding.write(out, &cluster_file(&founding.charter))?;
    let access = Access::with_new_token(None, out)?;
    write_with_new_authority(&fleet, &machines, &founding.charter, &access, out)?;
    for (host, founders) in &machines {
        founding.introduce(&out.join(MACHINES).join(host), founders)?;
    }
    Ok(founding.charter)
}

/// What clients need of machines that [`write_with_new_authority`] has written.
pub fn cluster_file(charter: &Charter) -> ClusterFile {
    let mut clients = ClusterFile::new(charter);
    clients.ca_file = Some(AUTHORITY.into());
    clients.token_file = Some(TOKEN.into());
    clients
}

pub fn write_with_new_authority(
    fleet: &FleetFile,
    machines: &Machines,
    charter: &Charter,
    access: &Access,
    out: &Path,
) -> Result<()> {
    write(fleet, machines, Some(&Authority::create(out, charter.network())?), access, out)
}

/// Adds the machines of a fleet file to the network that was founded in `out`.
pub fn prepare(path: &Path, out: &Path, certify: bool) -> Result<Vec<Node>> {
    let fleet = FleetFile::of_later_machines(path)?;
    let authority = later_authority(out, certify)?;
    let _alone = growth::lock(out)?;
    let contacts = Contacts::fetch(out)?;
    ensure!(
        fleet.retention.is_none_or(|named| named == contacts.retention),
        "the network has one retention ({}); `quorate fleet retention` changes it",
        contacts.retention
    );
    let machines = fleet.newcomers(path, contacts.next_id)?;
    let joining = nodes(&machines, &contacts.nodes)?;
    let access = Access::of_fleet(out, &contacts.fleet)?;
    contacts.write(out, &joining)?;
    write(&fleet, &machines, authority.as_ref(), &access, out)?;
    for (host, newcomers) in &machines {
        let dir = out.join(MACHINES).join(host);
        newcomers.iter().try_for_each(|newcomer| contacts.introduce(&dir, newcomer.node.id))?;
        // No order updates this copy, and its commands must outlive the founders. It lies beside these keys.
        let own = Vec::from_iter(newcomers.iter().map(|it| it.node.clone()));
        files::change_cluster_file(&dir, |clients| clients.add_nodes(&own))?;
    }
    Ok(joining)
}

/// What certifies the machines that come after the founding, unless the operator's own authority does.
pub fn later_authority(out: &Path, certify: bool) -> Result<Option<Authority>> {
    certify.then(|| authority(out)).transpose().context(
        "cannot make certificates that clients would accept; to bring your own, add --no-certificates",
    )
}

fn authority(out: &Path) -> Result<Authority> {
    let trusted = ClusterFile::load(out.join(CLUSTER_FILE))?.ca_file;
    let trusted = trusted.with_context(|| format!("{CLUSTER_FILE} names no `ca_file`"))?;
    Authority::open(out, read_charter(&out.join(CHARTER))?.network(), &out.join(trusted))
}

/// The new nodes, unless one would listen where another does.
pub fn nodes(machines: &Machines, present: &[Node]) -> Result<Vec<Node>> {
    let newcomers = machines.iter().flat_map(|(_, newcomers)| newcomers);
    let nodes: Vec<_> = newcomers.map(|newcomer| newcomer.node.clone()).collect();
    // The roster's own zones were voted in, however they are spelt.
    let is_new = |node: &&Node| present.iter().all(|old| old.zone != node.zone);
    layout::check_zones(nodes.iter().filter(is_new), present)?;
    let mut taken = BTreeSet::new();
    for node in present.iter().chain(&nodes) {
        for address in [&node.peer_address, &node.client_address] {
            ensure!(taken.insert(address), "two nodes would listen on {address}; set base_port");
        }
    }
    Ok(nodes)
}

pub fn write(
    fleet: &FleetFile,
    machines: &Machines,
    authority: Option<&Authority>,
    access: &Access,
    out: &Path,
) -> Result<()> {
    let template = Config {
        threads: fleet.threads,
        tls: Some(Tls { certificate: shared(CERTIFICATE), key: shared(CERTIFICATE_KEY) }),
        ..access.config()
    };
    for (host, newcomers) in machines {
        let dir = out.join(MACHINES).join(host);
        files::create_private_dir(&dir)?;
        let optional = [AUTHORITY, STAND_INS].into_iter().filter(|name| out.join(name).exists());
        for name in [CHARTER, CONTACTS, CLUSTER_FILE].into_iter().chain(optional) {
            files::share(name, out, &dir)?;
        }
        access.write(&dir)?;
        authority.map_or(Ok(()), |authority| authority.certify(host, &dir))?;
        for newcomer in newcomers {
            // A machine's own name may resolve, on that machine, to a loopback address, and
            // elsewhere to IPv4, IPv6 or both.
            let everywhere = |address: &str| {
                let (_, port) = address.rsplit_once(':')?;
                host.parse::<std::net::IpAddr>().is_err().then(|| format!("*:{port}"))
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
            allow_crowding = true
            committee = {{ threshold = 1, members = {{ alice = 'alice.pub' }} }}
            machine = [
                {{ host = 'one.example', zone = 'a', nodes = 2 }},
                {{ host = '[2001:DB8::1]', zone = 'b', base_port = 9000, keys = ['{own}'] }},
            ]"
        ));
        let nodes = charter.unwrap().nodes;
        let addresses: Vec<_> = nodes.iter().map(|node| &node.client_address).collect();
        assert_eq!(addresses, ["one.example:7401", "one.example:7403", "[2001:db8::1]:9001"]);
        assert_eq!(nodes[2].key, own);
        let exists = |path: &str| dir.path().join("out").join(path).exists();
        assert!(exists("machines/one.example/nodes/1/node.key") && exists("ca.key"));
        assert!(!exists("machines/2001:db8::1/nodes/2/node.key") && !exists("fleet"));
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
            ("{ host = 'a', zone = ' ', nodes = 5 }", "a zone needs a name"),
            ("{ host = 'a', zone = 'z', nodes = 0 }", "at least one node"),
            ("{ host = '0.0.0.0', zone = 'z', nodes = 5 }", "no other machine can call"),
            ("{ host = 'a', zone = 'z' }, { host = 'localhost', zone = 'z' }", "loopback"),
            ("{ host = 'a', zone = 'east' }, { host = 'b', zone = 'East' }", "look like one"),
            (
                "{ host = 'a', zone = 'z', nodes = 2 }, { host = 'b', zone = 'y', nodes = 2 }, \
                 { host = 'A', zone = 'z', base_port = 9000 }",
                "the machine a would take 3 of the 5 replicas",
            ),
        ] {
            assert_refused(&format!("machine = [{machines}]"), complaint);
        }
        for (setting, complaint) in [
            ("retention = '6m'", "minutes or months"),
            ("limits = { open_per_member = 0 }", "`open_per_member` is 0"),
        ] {
            assert_refused(&format!("{setting}\n{ONE_MACHINE}"), complaint);
        }
    }

    const ONE_MACHINE: &str = "machine = [{ host = 'a', zone = 'z', nodes = 5 }]";

    fn assert_refused(text: &str, complaint: &str) {
        let (dir, founded) = found_from(text);
        let error = format!("{:#}", founded.unwrap_err());
        assert!(error.contains(complaint), "{error}");
        assert!(!dir.path().join("out").exists());
    }

    #[test]
    fn a_founding_says_what_it_understood_and_which_losses_it_survives() {
        let machine = |(host, zone)| format!("{{ host = '{host}', zone = '{zone}' }}");
        let machines = [("a", "east"), ("b", "east"), ("c", "west")].map(machine).join(", ");
        let text = format!(
            "replicas = 3\nretention = '90d'\nexpected.decisions_per_s = 8000\nmachine = [{machines}]"
        );
        let described = layout::describe(&found_from(&text).1.unwrap());
        for fact in [
            "east (2 nodes on 2 machines), west (1 node on 1 machine)",
            "shards            8, with 3 replicas each",
            "retention         90 days",
            "losing a machine  survived",
            "losing a zone     NOT survived: east would take 2 of the 3 replicas of shard 0",
        ] {
            assert!(described.contains(fact), "{described}");
        }
    }

    #[test]
    fn uneven_zones_are_spread_with_no_order_and_a_fatal_one_is_refused() {
        let fleet = |zones: &str| {
            let machine = |(at, zone)| format!("{{ host = 'h{at}', zone = '{zone}' }}");
            let machines = Vec::from_iter(zones.chars().enumerate().map(machine));
            format!("replicas = 3\nmachine = [{}]", machines.join(", "))
        };
        assert_refused(&fleet("aaabbc"), "losing the zone a would take 3 of the 6 nodes");
        let roster = found_from(&fleet("aaaabbbcc")).1.unwrap().roster();
        let zones = |ids: &[u32]| {
            BTreeSet::from_iter(ids.iter().map(|id| roster.node(*id).unwrap().zone())).len()
        };
        assert!((0..20).any(|shard| zones(roster.founding_replicas(shard)) < 3));
        assert!((0..20).all(|shard| zones(roster.planned(shard)) == 3));
    }

    #[test]
    fn certificates_are_made_only_under_an_authority_that_clients_trust() {
        let [ours, theirs] = [(); 2].map(|()| found_from(ONE_MACHINE).0);
        let (out, other) = (ours.path().join("out"), theirs.path().join("out"));
        let read = |dir: &Path, name| std::fs::read_to_string(dir.join(name)).unwrap();
        let key = rcgen::KeyPair::from_pem(&read(&out, "machines/a/server.key")).unwrap();
        assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

        files::write(&out.join(AUTHORITY), &(read(&other, AUTHORITY) + &read(&out, AUTHORITY)))
            .unwrap();
        assert!(authority(&out).is_ok());
        for replaced in [AUTHORITY, AUTHORITY_KEY] {
            files::write(&out.join(replaced), &read(&other, replaced)).unwrap();
            let refusal = prepare(&ours.path().join("fleet.toml"), &out, true).unwrap_err();
            assert!(refusal.to_string().contains("--no-certificates"), "{refusal:#}");
        }
    }
}
