//! Loopback ports that stay free until a node binds them, and while it is stopped.
//!
//! They lie outside the range from which the kernel numbers outgoing connections, since one of
//! those could take a stopped node's port for good. All of a user's clusters take them in turn from
//! one locked cursor, so a port is offered again only after thousands of others.

use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// Only Linux says. This covers the defaults of other systems.
const USUAL_EPHEMERAL: RangeInclusive<u16> = 32_768..=u16::MAX;
/// Ports below this are left to other servers, where there are enough above.
const LOWEST_PREFERRED: u16 = 10_000;
const LOWEST_UNPRIVILEGED: u16 = 1024;
/// Browsers refuse it, so a console there could not be opened.
const BLOCKED_BY_BROWSERS: u16 = 10_080;
/// With fewer to spare, a stopped node's port would soon be offered again.
const SPARE_PORTS: usize = 2000;

/// Loopback ports that are free now, and that no other cluster will be given soon.
pub fn reserve_ports(count: usize) -> Result<Vec<u16>> {
    let user = rustix::process::getuid().as_raw();
    let path = std::env::temp_dir().join(format!("quorate-ports-{user}"));
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32);
    let mut cursor = options.open(&path).with_context(|| path.display().to_string())?;
    cursor.lock()?;

    let mut saved = [0; 2];
    let saved = cursor.read_exact(&mut saved).ok().map(|()| u16::from_be_bytes(saved));
    let mut pool = pool(&ephemeral().unwrap_or(USUAL_EPHEMERAL), count);
    let first = match saved {
        Some(last) => pool.partition_point(|port| *port <= last),
        None => rand::random_range(0..pool.len()),
    };
    pool.rotate_left(first);
    let free = |port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
    let ports: Vec<_> = pool.into_iter().filter(free).take(count).collect();
    ensure!(
        ports.len() == count,
        "{count} loopback ports are needed, and {} are free",
        ports.len()
    );
    if let Some(last) = ports.last() {
        cursor.write_all_at(&last.to_be_bytes(), 0)?;
    }
    Ok(ports)
}

fn ephemeral() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = text.trim().split_once(char::is_whitespace)?;
    Some(low.parse().ok()?..=high.trim().parse().ok()?)
}

/// The ports to choose from, in order. Ephemeral ones only if the kernel leaves too few others.
fn pool(ephemeral: &RangeInclusive<u16>, count: usize) -> Vec<u16> {
    let suits = |port: &u16| !ephemeral.contains(port) && *port != BLOCKED_BY_BROWSERS;
    let from = |lowest| (lowest..=u16::MAX).filter(suits).collect();
    let mut pools = [LOWEST_PREFERRED, LOWEST_UNPRIVILEGED].into_iter().map(from);
    let roomy = pools.find(|pool: &Vec<u16>| pool.len() >= count + SPARE_PORTS);
    roomy.unwrap_or_else(|| (LOWEST_PREFERRED..=u16::MAX).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn ephemeral_ports_are_a_last_resort() {
        for (ephemeral, lowest, highest) in [
            (32_768..=60_999, 10_000, 65_535),
            (16_000..=65_535, 10_000, 15_999),
            (10_000..=65_535, 1024, 9999),
        ] {
            let pool = super::pool(&ephemeral, 10);
            assert_eq!((pool[0], pool[pool.len() - 1]), (lowest, highest));
            assert!(!pool.iter().any(|port| ephemeral.contains(port) || *port == 10_080));
        }
        assert!(!super::pool(&(1024..=65_535), 10).is_empty());
    }

    #[test]
    fn clusters_founded_at_once_get_different_ports() {
        let founders: Vec<_> =
            (0..8).map(|_| std::thread::spawn(|| super::reserve_ports(10))).collect();
        let ports: BTreeSet<_> =
            founders.into_iter().flat_map(|founder| founder.join().unwrap().unwrap()).collect();
        assert_eq!(ports.len(), 80);
    }
}
