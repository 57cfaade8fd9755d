//! One read outside the abuser's scope, which is awaited before the floods begin.
//!
//! On a slow machine they can crowd out every later trespass, and the report would not say whether
//! the scope holds.

use super::{Abuser, word_for};
use anyhow::Result;
use quorate_client::{Client, Options};
use quorate_protocol::Request;

pub(super) async fn commit(abuser: &Abuser) -> Result<()> {
    if abuser.commits("trespasses") {
        let client = Client::new(&abuser.file, Options::default())?;
        let response = client.call(Request::Committee { committee: "c0".parse()? }).await;
        abuser.count("trespasses", [word_for(&response.answer)]);
    }
    Ok(())
}
