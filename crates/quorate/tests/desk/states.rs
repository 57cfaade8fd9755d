//! An executor's state that its operator has asked for, so that it pays what is older than itself.

use super::{Desk, Running};
use quorate_client::ClusterFile;
use quorate_executor::record::{Followed, Origin};
use quorate_executor::store::Location;

impl Desk {
    /// Unless this executor has a state, leaves the one that `--from-start` makes before it reads anything.
    /// Returns the command.
    pub fn asked<'a>(&self, command: &'a str) -> &'a str {
        let option = |name| command.split(' ').skip_while(|it| *it != name).nth(1);
        let state = Location::of(&self.path(option("--state").unwrap())).unwrap();
        if !state.exists() && !command.contains("--from-now") {
            let network = ClusterFile::load(self.path("net/cluster.toml")).unwrap().network;
            let [committee, prefix] =
                ["--committee", "--prefix"].map(|it| option(it).map(|it| it.parse().unwrap()));
            let part = quorate_bench::parse_part(option("--part").unwrap_or("0/1")).unwrap();
            let follows = Followed { network, committee, prefix, part };
            let origin = Origin { follows, from_now: false, upgraded_ms: None, is_unasked: false };
            state.open_locked(Some(origin)).unwrap();
        }
        command
    }
}

impl Running {
    /// One that pays from the start.
    pub fn executor(desk: &Desk, command: &str) -> Self {
        Self::start(desk, desk.asked(command))
    }
}
