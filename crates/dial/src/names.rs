//! Remembers the addresses of names, so that a slow name server does not pass for a silent node.
//!
//! With the first of two name servers down, each lookup takes five seconds, and a client gives a
//! connection up long before. So a lookup outlives the attempt that began it, and leaves its answer for the next.

use crate::HEAD_START;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::{io, net::SocketAddr};
use tokio::{net::lookup_host, sync::watch, time::timeout};

type HostAndPort = (String, u16);

/// The names that one client has looked up. Its clones share them.
#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<HashMap<HostAndPort, watch::Sender<Known>>>>);

#[derive(Default)]
struct Known {
    is_asking: bool,
    /// The last answer that was no failure.
    addresses: Vec<SocketAddr>,
    failure: String,
}

impl Names {
    /// Looks the name up. If that is slow or fails, it returns the addresses that the name last had.
    pub async fn resolve(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        let name = (host.to_owned(), port);
        self.resolve_by(name.clone(), async { Ok(lookup_host(name).await?.collect()) }).await
    }

    async fn resolve_by(
        &self,
        name: HostAndPort,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let shared = self.0.lock().expect("no holder panics").entry(name).or_default().clone();
        let mut known = shared.subscribe();
        if shared.send_if_modified(|it| !std::mem::replace(&mut it.is_asking, true)) {
            tokio::spawn(async move {
                let answer = lookup.await;
                shared.send_modify(|known| {
                    known.is_asking = false;
                    match answer {
                        Ok(addresses) => known.addresses = addresses,
                        Err(why) => known.failure = why.to_string(),
                    }
                });
            });
        }
        drop(timeout(HEAD_START, known.wait_for(|it| !it.is_asking)).await);
        let known = known.wait_for(|it| !it.is_asking || !it.addresses.is_empty()).await;
        match &*known.expect("the map keeps a sender") {
            Known { addresses, failure, .. } if addresses.is_empty() => {
                Err(io::Error::other(failure.clone()))
            }
            Known { addresses, .. } => Ok(addresses.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::time::sleep;

    const SLOW: Duration = Duration::from_secs(5);
    const PATIENCE: Duration = Duration::from_secs(2);

    /// One attempt of an impatient client. The name server answers with that port, or else fails.
    async fn attempt(names: &Names, takes: Duration, port: Option<u16>) -> Option<io::Result<u16>> {
        let lookup = async move {
            sleep(takes).await;
            Ok(vec![([127, 0, 0, 1], port.ok_or(io::Error::other("no such name"))?).into()])
        };
        let answer = timeout(PATIENCE, names.resolve_by(("node".into(), 1), lookup)).await;
        Some(answer.ok()?.map(|addresses| addresses[0].port()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_lookup_outlives_its_attempt_and_delays_no_later_one() {
        let names = Names::default();
        assert!(attempt(&names, SLOW, Some(1)).await.is_none());
        assert!(attempt(&names, SLOW, Some(9)).await.is_none());
        assert_eq!(attempt(&names, SLOW, Some(9)).await.unwrap().unwrap(), 1);
        // The node has moved, which the attempt after this one learns.
        assert_eq!(attempt(&names, SLOW, Some(2)).await.unwrap().unwrap(), 1);
        sleep(SLOW).await;
        assert_eq!(attempt(&names, SLOW, Some(2)).await.unwrap().unwrap(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_answer_counts_at_once_and_a_failure_only_if_nothing_is_known() {
        let (names, prompt) = (Names::default(), HEAD_START / 2);
        let failure = attempt(&names, prompt, None).await.unwrap().unwrap_err();
        assert_eq!(failure.to_string(), "no such name");
        for (answer, used) in [(Some(1), 1), (Some(2), 2), (None, 2)] {
            assert_eq!(attempt(&names, prompt, answer).await.unwrap().unwrap(), used);
        }
    }
}
