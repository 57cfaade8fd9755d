//! Shows what is to be signed, and asks. With `--out` it stops in a file instead, and `quorate sign`
//! and `quorate submit` do the remaining steps.

pub mod review;

pub use review::{review, review_by};

use crate::exit::usage;
use crate::session::Session;
use crate::{describe, files, terminal};
use anyhow::Result;
use quorate_session::signing::{Act, Bundle, Done, Signable, Signing};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args, Default)]
pub struct Offline {
    /// Sign nothing: write a file for `quorate sign` and `quorate submit`
    #[arg(long, value_name = "FILE", value_parser = files::new_path)]
    pub out: Option<PathBuf>,
}

impl Offline {
    pub fn signing(&self) -> Signing {
        if self.out.is_some() { Signing::ByFile } else { Signing::Now }
    }
}

impl Session {
    /// Shows `items` and `warnings`, then signs and submits them. With `--out`, writes them to a
    /// file, says so, and returns nothing.
    pub async fn ask_and_send(
        &self,
        items: Vec<Signable>,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Vec<Result<Done>>>> {
        match self.review_and_sign(items, warnings, offline).await? {
            Some(items) => Ok(Some(self.submit(&items).await)),
            None => Ok(None),
        }
    }

    /// A review judges an open for whoever may sign it. A tier can refuse just the one who will.
    fn refusals_of_opener(&self, items: &[Signable]) -> String {
        let refusal = |item: &Signable| {
            let Act::Open { payload, rule, .. } = &item.act else { return None };
            let judge =
                |opener| item.policies.payment(item.epoch.config(), &[], payload, *rule, opener);
            judge(None).filter(|it| it.warning.is_none())?;
            let why = judge(item.epoch.name_of(&self.public_key().ok()?))?.warning?;
            Some(format!("WARNING: {why}.\n"))
        };
        items.iter().filter_map(refusal).collect()
    }

    async fn review_and_sign(
        &self,
        mut items: Vec<Signable>,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Vec<Signable>>> {
        items.iter_mut().try_for_each(|item| self.attach_policies(item))?;
        // Somebody who has given no key first learns what needs one.
        let chosen = self.check_key_is_chosen();
        let signing = if chosen.is_ok() { offline.signing() } else { Signing::ByFile };
        self.check(&items, signing).await?;
        terminal::note(review(&items) + &self.refusals_of_opener(&items) + warnings);
        if let Some(path) = &offline.out {
            items.iter().try_for_each(|item| self.keep_new_policies(item))?;
            return self.write_unsigned(path, &items).map(|()| None);
        }
        let or_by_file = "If the signers are elsewhere, pass --out FILE";
        chosen.map_err(|why| usage(format!("{why}. {or_by_file}")))?;
        self.confirm_signing(&items)?;
        for item in &mut items {
            self.sign_now(item).await?;
        }
        Ok(Some(items))
    }

    /// [`Session::ask_and_send`] for one item, whose failure is the command's.
    pub async fn ask_and_send_one(
        &self,
        item: Signable,
        warnings: &str,
        offline: &Offline,
    ) -> Result<Option<Done>> {
        let results = self.ask_and_send(vec![item], warnings, offline).await?;
        results.and_then(|mut results| results.pop()).transpose()
    }

    pub fn write_unsigned(&self, path: &Path, items: &[Signable]) -> Result<()> {
        Bundle::write(path, items)?;
        self.print(&json!({"file": path, "items": items.len()}), || {
            format!("wrote {0}; next, `quorate sign {0}` and `quorate submit {0}`", path.display())
        })
    }

    pub fn confirm_signing(&self, items: &[Signable]) -> Result<()> {
        let signers = self.signers()?;
        let names = signers.iter().map(|signer| {
            let key = signer.public_key();
            let own = items.iter().find(|item| item.epochs().any(|epoch| epoch.holds(&key)));
            describe::holder(&key, own.into_iter().flat_map(Signable::epochs))
        });
        self.confirm(&format!("Sign as {}?", describe::list(names)))
    }

    /// Opens or proposes, and then votes for it if `approve` says so.
    pub async fn start(
        &self,
        item: Signable,
        warnings: &str,
        approve: bool,
        offline: &Offline,
    ) -> Result<Option<Done>> {
        if !approve {
            return self.ask_and_send_one(item, warnings, offline).await;
        }
        self.check_own_approval(&item)?;
        let warnings = format!("{warnings}You also APPROVE it.\n");
        match self.review_and_sign(vec![item], &warnings, offline).await? {
            Some(signed) => self.submit_and_approve(&signed[0]).await.map(Some),
            None => Ok(None),
        }
    }
}
