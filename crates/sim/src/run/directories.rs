//! A machine's disk, what lies under its mount point, and the token that its list of peers names.
//!
//! The verdicts and the tokens come from [`quorate_core::directory`], as a real node's do.

use crate::World;
use quorate_core::Data;
use quorate_core::directory::{Contents, Found, Listed, Token, Verdict, judge};
use quorate_protocol::NodeId;
use quorate_store::SimImage;
use rand::Rng;

pub(super) struct Mounts {
    id: NodeId,
    named: Token,
    /// The marks of the directory that the node sees.
    shown: Found,
    /// The other directory, which has no image until a node has written to it.
    hidden: (Found, Option<SimImage>),
    /// If an old list comes back with the other directory: what it names, and what it replaces.
    old_list: Option<(Token, Token)>,
    is_blank: bool,
}

fn directory(contents: Contents, token: Option<Token>) -> Found {
    let tokens = token.into_iter().collect();
    Found {
        contents,
        tokens,
        swept_for: [].into(),
        last_sweep: None,
        sweeps_of_stores: Vec::new(),
        has_missed_a_move: false,
        has_gone_back: false,
        is_trusted: false,
    }
}

impl Mounts {
    /// The node runs on its disk, and its mount point is empty.
    pub fn new(id: NodeId) -> Self {
        let named = Token::next(None, &[].into(), id.into());
        let shown = directory(Contents::Ledgers, Some(named.clone()));
        Self {
            id,
            named,
            shown,
            hidden: (directory(Contents::Lost, None), None),
            old_list: None,
            is_blank: false,
        }
    }

    /// Mounts or unmounts the disk of a stopped node.
    pub fn switch(&mut self, world: &mut World) {
        let disk = &world.machine(self.id).disk;
        match self.hidden.1.replace(disk.snapshot()) {
            Some(image) => disk.restore(&image),
            None => disk.wipe(),
        }
        std::mem::swap(&mut self.shown, &mut self.hidden.0);
        // The newer list is put back with its directory, unless the node has written another since.
        if let Some((other, own)) = self.old_list.take().filter(|it| it.1 == self.named) {
            (self.named, self.old_list) = (other.clone(), Some((own, other)));
        }
    }

    /// Takes a copy of a stopped node, and starts it. The other directory is then what unpacking that copy
    /// over the disk would leave, at worst: the marks of both, and only the old data.
    pub fn start_beside_a_mix(&mut self, world: &mut World) -> Verdict {
        self.copy_to_mount_point(world);
        let (old, verdict) = (self.named.clone(), self.start(world));
        // Only the stores' folders may have gone back. Then the other marks are the disk's.
        if !self.shown.sweeps_of_stores.is_empty() && verdict.counts() && old.number() % 2 == 1 {
            self.hidden.0.tokens.clear();
            self.hidden.0.last_sweep = self.shown.last_sweep.clone();
            self.hidden.0.sweeps_of_stores = vec![Some(old.clone())];
        }
        self.hidden.0.tokens.extend(self.shown.tokens.clone());
        self.hidden.0.swept_for.extend(self.shown.swept_for.clone());
        self.old_list = world.rng.random::<bool>().then(|| (old, self.named.clone()));
        verdict
    }

    /// Leaves the original under the mount point, as a move to a new disk does.
    pub fn copy_to_mount_point(&mut self, world: &mut World) {
        self.hidden = (self.shown.clone(), Some(world.machine(self.id).disk.snapshot()));
    }

    /// Starts a stopped node. Some starts crash first, at any step of their renewal.
    pub fn start(&mut self, world: &mut World) -> Verdict {
        loop {
            let verdict = judge(&Listed::Token(self.named.clone()), &self.shown);
            let steps = if world.rng.random_bool(0.3) { world.rng.random_range(1..3) } else { 3 };
            if verdict.counts() {
                self.renew(world, steps);
            }
            if steps == 3 {
                self.is_blank = !verdict.counts();
                world.machine(self.id).data = if self.is_blank { Data::Blank } else { Data::Own };
                world.start(self.id);
                return verdict;
            }
        }
    }

    /// Only a start reads the marks, so they can take note of a catch-up this late.
    pub fn kill(&mut self, world: &mut World) {
        world.kill(self.id);
        if self.is_blank && world.machine(self.id).data == Data::Own {
            (self.is_blank, self.shown.contents) = (false, Contents::Ledgers);
            let steps = world.rng.random_range(2..=3);
            self.renew(world, steps);
        }
    }

    fn renew(&mut self, world: &mut World, steps: u8) {
        let token = Token::next(Some(&self.named), &self.shown.tokens, world.rng.random());
        self.shown.tokens.insert(token.clone());
        if steps > 1 {
            self.named = token;
        }
        if steps > 2 {
            self.shown.tokens.retain(|it| *it == self.named);
            self.shown.swept_for = self.shown.tokens.clone();
            self.shown.last_sweep = Some(self.named.clone());
            self.shown.sweeps_of_stores = vec![Some(self.named.clone())];
        }
    }
}
