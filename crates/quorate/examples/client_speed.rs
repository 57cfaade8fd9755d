//! Times this client for `measure/clients.py`, which describes the arguments and the output.

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_client::{Client, ClusterFile, Committee, Options, guards, terms};
use quorate_crypto::{Algorithm, BulkVerifier, SecretKey};
use quorate_protocol::stream::{Notice, Selection};
use quorate_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{env, fs, sync::Arc};

const IN_TURN: usize = 200;
const UNDER_WAY: usize = 2048;
const LIFE_MS: Millis = 3_600_000;

/// That of all its threads, on Linux.
fn cpu_time() -> Result<Duration> {
    let of_thread = |it: fs::DirEntry| {
        fs::read_to_string(it.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    Ok(fs::read_dir("/proc/self/task")?
        .flatten()
        .filter_map(of_thread)
        .map(Duration::from_nanos)
        .sum())
}

async fn timed<T>(what: &str, count: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let (began, cpu) = (Instant::now(), cpu_time()?);
    let result = work.await?;
    let [wall, cpu] = [began.elapsed(), cpu_time()?.saturating_sub(cpu)].map(|it| it.as_secs_f64());
    println!("{what}\t{count}\t{wall}\t{cpu}");
    Ok(result)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let numbers: Vec<usize> = env::args().skip(2).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let (Some(cluster), &[seats, threshold, size, count]) = (env::args().nth(1), &numbers[..])
    else {
        bail!("usage: client_speed CLUSTER MEMBERS THRESHOLD PAYLOAD_BYTES DECISIONS");
    };
    let client = Client::new(&ClusterFile::load(cluster)?, Options::default())?;
    let keys = Vec::from_iter((0..seats).map(|_| SecretKey::generate(Algorithm::Ed25519)));
    let member = |at: usize| Ok(Member::voter(format!("m{at}").parse()?, keys[at].public_key()));
    let config = Config::new((0..seats).map(member).collect::<Result<_>>()?, threshold as Weight);
    let (opener, committee) = (keys[0].public_key(), format!("c{}", std::process::id()).parse()?);
    let epoch = Arc::new(client.first_epoch(committee, config).await?);
    let founders = keys.iter().map(|it| Endorsement::new(it, &epoch.founding_message()));
    let view = client.found(Link::genesis(epoch.clone(), founders.collect())).await?;

    let open = async |view: &reply::CommitteeView| {
        let (genesis, terms, payload) =
            (epoch.hash(), terms(view, LIFE_MS), Payload(vec![7; size].into()));
        let body = Open { committee, genesis, opener, terms, payload, reference: None, rule: None };
        let id = body.id();
        client.open_without_reference(body.sign(&keys[0])).await.map(|_| id)
    };
    let vote =
        |(id, key)| client.vote(Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, key));
    let opens = stream::iter(0..IN_TURN)
        .then(async |_| Ok(open(&client.committee(committee).await?).await?));
    let few: Vec<Id> = timed("opens in turn", IN_TURN, opens.try_collect()).await?;
    let votes = stream::iter(&few).then(|id| vote((*id, &keys[seats - 1])));
    timed("votes in turn", IN_TURN, votes.err_into().try_collect::<Vec<_>>()).await?;
    let opens = stream::iter(IN_TURN..count).map(|_| open(&view)).buffer_unordered(UNDER_WAY);
    let rest: Vec<Id> =
        timed("opens in bulk", count - IN_TURN, opens.err_into().try_collect()).await?;

    let (mut inbox, mut offered) = (client.follow_inbox(&[opener]), BTreeMap::new());
    let follow = async {
        let verifier = BulkVerifier::default();
        while offered.len() < count {
            let notices = inbox.next().await?;
            let opens = Vec::from_iter(notices.iter().filter_map(|it| match it {
                Notice::Decision(it) => Some((&it.open, &*epoch)),
                _ => None,
            }));
            guards::check_opens(&opens, &verifier)?;
            offered.extend(opens.into_iter().map(|(it, _)| (it.body.id(), it.clone())));
        }
        Ok(())
    };
    timed("inbox", count, follow).await?;
    drop(inbox);
    ensure!(offered.keys().eq(BTreeSet::from_iter(few.iter().chain(&rest))));

    let voters = few.iter().map(|id| (*id, 1)).chain(rest.iter().map(|id| (*id, 0)));
    let ballots =
        voters.flat_map(|(id, from)| keys[from..threshold].iter().map(move |key| (id, key)));
    let votes = stream::iter(ballots).map(vote).buffer_unordered(UNDER_WAY);
    timed("votes in bulk", count * threshold - IN_TURN, votes.err_into().try_collect::<Vec<_>>())
        .await?;

    for most in [1, 4, 16, 256] {
        let pay = async {
            let selection = Selection { committee: Some(committee), ..Selection::default() };
            let (pinned, mut paid) = ([Committee::trusting(epoch.clone())], Vec::new());
            let mut approvals = client.approvals_of(pinned, selection, Default::default()).await?;
            while paid.len() < count {
                let batch = approvals.next_batch(most).await?;
                ensure!(batch.held.is_empty() && batch.gap.is_none(), "it was not clear");
                paid.extend(batch.act);
            }
            Ok(paid)
        };
        let paid = timed(&format!("feed, {most} to a page"), count, pay).await?;
        ensure!(
            offered
                .keys()
                .copied()
                .eq(BTreeSet::from_iter(paid.iter().map(|it| it.open.body.id())))
        );
    }
    Ok(())
}
