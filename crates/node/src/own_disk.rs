//! Carries out the rule of [`quorate_core::directory`] on a node's real files: it gathers what the rule
//! judges, and renews the token that the list of peers and the data directory share.
//!
//! A node whose directory counts starts even if it has no room to renew its token, and renews it once it
//! can. Any other node must be able to write its list, since its last directory would go on counting.

mod progress;

pub use progress::{Noter, Progress};

use crate::data_dir;
use crate::known_peers::KnownPeers;
use anyhow::{Context, Result, ensure};
use quorate_core::Data;
use quorate_core::directory::{Contents, Found, Listed, Token, Verdict, judge};
use quorate_planted::planted;
use quorate_protocol::fleet::{Level, OLDEST_LEVEL};
use serde::{Deserialize, Serialize};
use std::ops::Not;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tracing::warn;

const RENEW_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Release 0.9.0 wrote this in place of a token, if it could name no directory.
const FORGOTTEN: &str = "forgotten";
pub const KEEP_THE_LIST: &str = "Set `peers_file` to a writable place that nothing else writes";
const MUST_NOTE_DIRECTORY: &str =
    "this node has another data directory than before, and must note that in its list of peers";

/// What the list of peers holds about the node's data directory. Release 0.9.0 reads the same fields.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    /// The node has had a data directory.
    has_started: bool,
    /// It runs on a directory that does not count, and has not caught up since.
    is_blank: bool,
    /// The token of the directory that last counted. Any other lacks what the node has confirmed since.
    #[serde(rename = "own_directory", skip_serializing_if = "Option::is_none")]
    token: Option<Token>,
    /// How often release 0.9.0 had seen the node move to a copy of its directory. A renewal clears it.
    moves: u64,
    /// The last of these is the label in that release's mark of the last move.
    #[serde(rename = "births", skip_serializing_if = "Vec::is_empty")]
    labels_of_moves: Vec<String>,
    /// When release 0.8.0 last started it, until the list names a directory. Only the migration reads this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unnamed_start: Option<SystemTime>,
    /// An operator has said that its own directory is gone, and it has not caught up since.
    #[serde(skip_serializing_if = "Not::not")]
    is_accepted: bool,
    /// It has taken a dead node's place, and has yet to catch up for the first time.
    #[serde(skip_serializing_if = "Not::not")]
    is_successor: bool,
    /// What the note beside the list said when the list was read.
    #[serde(skip)]
    pub progress: Option<Progress>,
    /// A restore made this node, by its file of stand-ins.
    #[serde(skip)]
    pub is_stand_in: bool,
    /// For a stand-in, whether the charter places each shard on its number.
    #[serde(skip)]
    pub founded_here: Vec<bool>,
}

impl Note {
    /// Stands in for a list that is missing or damaged.
    pub fn lost() -> Self {
        Self { is_blank: true, ..Self::default() }
    }

    pub fn of_successor() -> Self {
        Self { is_successor: true, ..Self::default() }
    }

    pub fn listed(&self) -> Listed {
        match &self.token {
            Some(token) if token.0 != FORGOTTEN => Listed::Token(token.clone()),
            None if !self.has_started && !self.is_blank => Listed::NeverRan,
            _ => Listed::Nothing,
        }
    }

    /// Whether the node last started on its own directory, under a release that gave that no name.
    pub fn last_ran_unnamed(&self) -> bool {
        self.token.is_none() && self.has_started && !self.is_blank
    }

    pub fn data(&self) -> Data {
        match (self.is_blank, self.is_accepted) {
            (true, _) if self.is_successor => Data::Inherited,
            (true, _) => Data::Blank,
            (_, true) => Data::Lost,
            _ => Data::Own,
        }
    }

    /// The token of the directory on which the node runs, if that counts.
    pub fn present_token(&self) -> Option<&Token> {
        self.token.as_ref().filter(|_| !self.is_blank)
    }

    pub fn has_to_catch_up(&self) -> bool {
        self.data() != Data::Own
    }

    /// From now on only the directory that holds this token counts. With no token, none does.
    fn name(&mut self, token: Option<Token>) {
        (self.token, self.is_blank, self.moves) = (token, false, 0);
        self.labels_of_moves.clear();
        self.unnamed_start = None;
    }

    /// Whether the list names a directory, and `found` is not that one.
    fn names_another(&self, found: &Found) -> bool {
        let listed = self.listed();
        matches!(listed, Listed::Token(_)) && !found.is_named_by(&listed)
    }
}

/// Reads what there is to judge of a directory, and writes nothing.
pub fn examine(known: &KnownPeers, dir: &Path) -> Result<Found> {
    let Note { token, progress, moves, labels_of_moves, .. } = &known.disk;
    let has_missed_a_move = match labels_of_moves.last() {
        Some(label) if *moves > 0 => !data_dir::has_mark_of_move(dir, *moves, label)?,
        _ => false,
    };
    let is_as_restored = || data_dir::is_as_restored(dir, known.node(), &known.disk.founded_here);
    let contents = match data_dir::contents(dir)? {
        // A restore of 0.10.0 marked its directories as new. That mark must not found an empty network.
        Contents::New if known.disk.is_stand_in && !is_as_restored()? => Contents::Lost,
        contents => contents,
    };
    Ok(Found {
        contents,
        tokens: data_dir::tokens(dir)?,
        swept_for: data_dir::swept_for(dir)?,
        last_sweep: data_dir::last_sweep(dir),
        sweeps_of_stores: data_dir::sweeps_of_stores(dir),
        has_missed_a_move,
        has_gone_back: progress.as_ref().is_some_and(|it| it.is_ahead_of(dir, token.as_ref())),
        is_trusted: data_dir::is_trusted(dir, known.last_start)?,
    })
}

/// The level at which the list says that the node last ran, or 0 if that says nothing of its fleet.
///
/// Release 0.9.0 notes level 6 until it meets its fleet, whatever level that has. So a level below the floor
/// counts only if the list leaves room for a disk with such data. It does not if it names the directory `dir`, or
/// if it names none that could count. The caller must have checked that `dir` has no such data.
pub fn listed_level(known: &KnownPeers, dir: &Path) -> Result<Level> {
    if known.data_format >= OLDEST_LEVEL {
        return Ok(known.data_format);
    }
    let has_no_other_disk = match &known.disk.token {
        Some(token) => {
            token.0 == FORGOTTEN || examine(known, dir)?.is_named_by(&known.disk.listed())
        }
        None => known.disk.is_successor || known.disk.is_blank,
    };
    Ok(if has_no_other_disk { 0 } else { known.data_format })
}

/// The first step of a renewal.
fn draw(note: &Note, dir: &Path) -> Result<Token> {
    let token = Token::next(note.token.as_ref(), &data_dir::tokens(dir)?, rand::random());
    data_dir::leave_token(dir, &token).map(|()| token)
}

/// The last two steps of a renewal. A token that stays does no harm, since no list names it.
fn sweep(dir: &Path, kept: &Token) {
    let removed = data_dir::remove_other_tokens(dir, kept);
    if let Err(error) = removed.and_then(|()| data_dir::mark_swept(dir, kept)) {
        warn!("{error:#}");
    }
}

pub struct Start {
    pub verdict: Verdict,
    /// The directory counts, but its token could not be renewed. See [`renew_later`].
    pub must_renew_later: bool,
}

/// Judges the directory, and notes the start in the list at `path`. It must come before the stores open.
pub fn start(known: &mut KnownPeers, path: &Path, dir: &Path, newest: Level) -> Result<Start> {
    // A later release's directory is refused by itself, so this is a copy from before the upgrade.
    ensure!(
        known.data_format <= newest,
        "{} says that a later release has run this node. Going back on older data would undo \
         what the fleet has acknowledged since, so run that release, or restore a backup",
        path.display()
    );
    let (before, found) = (known.clone(), examine(known, dir)?);
    let verdict = judge(&known.disk.listed(), &found);
    ensure!(
        verdict != Verdict::ListIsUnused,
        "{} says that this node has never run, but its data directory has been used. A list that does \
         not last cannot tell the disk from an old copy. {KEEP_THE_LIST}, delete this copy, and start the node",
        path.display()
    );
    if verdict == Verdict::Older && found.is_named_by(&known.disk.listed()) {
        // Otherwise it would count again as soon as its ledgers had grown, whatever its logs lack.
        data_dir::mark_blank(dir)?;
    }
    let drawn = verdict.counts().then(|| draw(&known.disk, dir)).and_then(warn_if_failed);
    if drawn.is_some() || verdict == Verdict::Trusted {
        known.disk.name(drawn.clone());
    }
    (known.disk.has_started, known.disk.is_blank) = (true, !verdict.counts());
    known.has_lost_data |= !verdict.counts();

    // A node that has no list finds its loss again at each start. Any other would forget it.
    let is_saved = if known.has_lost_data && !before.has_lost_data && !before.disk.is_blank {
        known.note_loss(path).map(|()| true)?
    } else if before.disk.names_another(&found) {
        known.save(path).context(MUST_NOTE_DIRECTORY).map(|()| true)?
    } else if !before.disk.has_started && verdict.counts() {
        let why = format!(
            "this node must note its data directory. {KEEP_THE_LIST}, and move the list there"
        );
        known.save(path).context(why).map(|()| true)?
    } else {
        *known == before || known.save_or_warn(path)
    };
    if verdict.counts() {
        data_dir::unmark_blank(dir)?;
    } else {
        data_dir::mark_opened(dir)?;
    }
    let renewed = drawn.filter(|_| is_saved).inspect(|token| sweep(dir, token));
    Ok(Start { verdict, must_renew_later: verdict.counts() && renewed.is_none() })
}

fn warn_if_failed(drawn: Result<Token>) -> Option<Token> {
    drawn.inspect_err(|error| warn!("{error:#}; the node will try again")).ok()
}

/// Has a directory that does not count do so, on an operator's word that the node's own is gone.
pub fn accept(known: &mut KnownPeers, path: &Path, dir: &Path) -> Result<()> {
    let token = draw(&known.disk, dir)?;
    known.disk.name(Some(token.clone()));
    known.disk.is_accepted = true;
    known.save(path).map(|()| sweep(dir, &token))
}

/// Makes a directory that a restore has filled the node's own, as if the node had stopped on it.
pub fn adopt(known: &mut KnownPeers, path: &Path, dir: &Path) -> Result<()> {
    data_dir::unmark_blank(dir)?;
    let token = draw(&known.disk, dir)?;
    known.disk.name(Some(token.clone()));
    known.save(path).and_then(|()| data_dir::mark_swept(dir, &token))
}

/// Names a copy of the node's directory that an operator has put back on purpose. The caller saves the list.
pub fn take_back(known: &mut KnownPeers, dir: &Path) -> Result<()> {
    let verdict = judge(&known.disk.listed(), &examine(known, dir)?);
    if matches!(verdict, Verdict::Older | Verdict::ListIsOlder) {
        known.disk.name(Some(draw(&known.disk, dir)?));
    }
    Ok(())
}

/// Has the present directory count, and no other. It comes before anyone is told that the node is ready.
///
/// `saved` shows each change of `known` once there has been a try to write it.
pub async fn note_caught_up(
    dir: &Path,
    known: &watch::Sender<KnownPeers>,
    saved: &watch::Receiver<KnownPeers>,
) -> Result<()> {
    let before = known.borrow().clone();
    // A directory that was accepted has its token already.
    let was_blank = before.disk.is_blank;
    let (has_moved, drawn) = on_disk(dir, move |dir| {
        let has_moved = before.disk.names_another(&examine(&before, dir)?);
        anyhow::Ok((has_moved, was_blank.then(|| draw(&before.disk, dir)).and_then(warn_if_failed)))
    })
    .await??;
    known.send_modify(|it| {
        if was_blank {
            it.disk.name(drawn.clone());
        }
        (it.disk.is_accepted, it.disk.is_successor) = (false, false);
    });
    let is_saved = !saved.clone().wait_for(|it| !it.disk.has_to_catch_up()).await?.is_unsaved;
    ensure!(is_saved || !has_moved, "{MUST_NOTE_DIRECTORY}, which it cannot write");
    match drawn.filter(|_| is_saved) {
        Some(token) => on_disk(dir, move |dir| sweep(dir, &token)).await?,
        None if was_blank => {
            _ = tokio::spawn(renew_later(dir.into(), known.clone(), saved.clone()))
        }
        None => {}
    }
    // A mark that stays only makes the next start blank too.
    if let Err(error) = on_disk(dir, data_dir::unmark_blank).await? {
        warn!("{error:#}");
    }
    Ok(())
}

/// Renews the token of a running node whose directory counts, once both places can be written.
pub async fn renew_later(
    dir: PathBuf,
    known: watch::Sender<KnownPeers>,
    mut saved: watch::Receiver<KnownPeers>,
) -> Result<()> {
    loop {
        tokio::time::sleep(RENEW_AGAIN_AFTER).await;
        saved.wait_for(|it| !it.is_unsaved).await?;
        if renew(&dir, &known, &saved).await.is_ok() {
            return Ok(());
        }
    }
}

/// Has no copy from this run count. It comes after the node's last write, while it still holds the directory's lock.
///
/// A directory that does not count gets no token, not even one that was mixed or replaced under the running node.
pub async fn note_stop(
    dir: &Path,
    known: &watch::Sender<KnownPeers>,
    saved: &watch::Receiver<KnownPeers>,
) -> Result<()> {
    let list = known.borrow().clone();
    let is_blank = list.disk.is_blank;
    let verdict = move |dir: &Path| examine(&list, dir).map(|it| judge(&list.disk.listed(), &it));
    if is_blank || !on_disk(dir, verdict).await??.counts() || planted!("a-stop-renews-no-token") {
        return Ok(());
    }
    renew(dir, known, saved).await
}

/// One try at all the steps of a renewal, while the node runs.
async fn renew(
    dir: &Path,
    known: &watch::Sender<KnownPeers>,
    saved: &watch::Receiver<KnownPeers>,
) -> Result<()> {
    /// One renewal's sweep would remove the other's token.
    static TURN: Mutex<()> = Mutex::const_new(());
    let _turn = TURN.lock().await;
    let note = known.borrow().disk.clone();
    let token = on_disk(dir, move |dir| draw(&note, dir)).await??;
    known.send_modify(|it| it.disk.name(Some(token.clone())));
    let is_tried = |it: &KnownPeers| it.disk.token.as_ref() == Some(&token);
    let is_saved = !saved.clone().wait_for(is_tried).await?.is_unsaved;
    ensure!(is_saved, "its list of peers cannot be written");
    on_disk(dir, move |dir| sweep(dir, &token)).await
}

/// Keeps a slow disk off the loop's thread.
async fn on_disk<T: Send + 'static>(
    dir: &Path,
    work: impl FnOnce(&Path) -> T + Send + 'static,
) -> Result<T> {
    let dir = dir.to_owned();
    Ok(spawn_blocking(move || work(&dir)).await?)
}

#[cfg(test)]
mod tests;
