//! Loopback ports that stay free until a node binds them, and while it is stopped.
//!
//! They lie below the range from which the kernel numbers outgoing connections. All of a user's
//! clusters take them in turn from one locked cursor, so a port is offered again only after some
//! twenty thousand others.

use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

const PORTS: Range<u16> = 10_000..32_000;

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
    let first = saved.filter(|port| PORTS.contains(port));
    let first = first.unwrap_or_else(|| rand::random_range(PORTS));
    let free = |port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
    let ports: Vec<_> =
        (first..PORTS.end).chain(PORTS.start..first).filter(free).take(count).collect();
    ensure!(ports.len() == count, "{count} free loopback ports are needed, in {PORTS:?}");
    cursor.write_all_at(&ports.last().map_or(first, |last| last + 1).to_be_bytes(), 0)?;
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn clusters_founded_at_once_get_different_ports() {
        let founders: Vec<_> =
            (0..8).map(|_| std::thread::spawn(|| super::reserve_ports(10))).collect();
        let ports: BTreeSet<_> =
            founders.into_iter().flat_map(|founder| founder.join().unwrap().unwrap()).collect();
        assert_eq!(ports.len(), 80);
    }
}
