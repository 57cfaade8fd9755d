//! The clients' side of a node: reading, checking signatures, and replying.

use crate::node::{Meter, Part, Totals};
use crate::options::OPTIONS;
use crate::system::{Bell, now, poll_until, readable, u32_at};
use crate::wire::Pipe;
use crate::world::{Id, World, message, open_id};
use quorate_crypto::{BulkVerifier, Claim, PublicKey, Signature};
use quorate_roofline::wake_on_time;
use std::{ops::Range, sync::mpsc};

/// The sizes of the real protobuf replies.
pub const VOTE_REPLY: usize = 20;
pub const OPEN_REPLY: usize = 96;
/// The part of an open's body that its epoch implies, and that is therefore not stored.
pub const IMPLIED: usize = 44;

pub struct Request {
    pub client: u16,
    pub tag: u32,
    pub committee: u16,
    pub id: Id,
    pub key: PublicKey,
    pub signature: Signature,
    pub message: [u8; 89],
    /// An open's place in the batch's bodies.
    pub body: Option<Range<u32>>,
}

#[derive(Default)]
pub struct Batch {
    pub requests: Vec<Request>,
    pub bodies: Vec<u8>,
}

#[derive(Clone, Copy)]
pub struct Answer {
    pub index: u32,
    pub tag: u32,
    pub client: u16,
    pub approvals: u8,
}

pub struct Front<'a> {
    world: &'a World,
    verifier: &'a BulkVerifier,
    /// Clients are dealt to the fronts in turn, from this one's number.
    number: usize,
    pub pipes: Vec<Pipe>,
    replies: Vec<Vec<u8>>,
}

fn field<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let length = rest[1] as usize;
    &rest.split_off(..2 + length).unwrap()[2..]
}

impl<'a> Front<'a> {
    pub fn new(
        world: &'a World,
        verifier: &'a BulkVerifier,
        number: usize,
        pipes: Vec<Pipe>,
    ) -> Self {
        Self { world, verifier, number, replies: vec![vec![]; pipes.len()], pipes }
    }

    pub fn read(&mut self, batch: &mut Batch, meter: &mut Meter) {
        // A backlog is taken in slices of about a beat's work, or this node would keep the other leaders waiting.
        let slice = (OPTIONS.beat as usize * 250).max(1 << 19) / self.pipes.len();
        self.pipes.iter_mut().for_each(|pipe| pipe.fill(slice));
        meter.charge(Part::ClientRead);
        batch.requests.clear();
        batch.bodies.clear();
        for (n, pipe) in self.pipes.iter_mut().enumerate() {
            let client = (n * OPTIONS.fronts.max(1) + self.number) as u16;
            pipe.frames(|mut rest| {
                while !rest.is_empty() {
                    let request = parse(self.world, client, &mut rest, &mut batch.bodies);
                    batch.requests.push(request);
                }
            });
        }
        meter.charge(Part::Parse);
    }

    pub fn check(&self, requests: &[Request], meter: &mut Meter) {
        let claims = requests.iter().map(|it| Claim {
            key: &it.key,
            message: &it.message,
            signature: &it.signature,
        });
        assert!(self.verifier.verify(&Vec::from_iter(claims)).iter().all(|valid| *valid));
        meter.count_signatures(requests.len());
        meter.charge(Part::Verify);
    }

    pub fn answer(&mut self, answers: &[Answer]) {
        for it in answers {
            let mut reply = [8; OPEN_REPLY];
            reply[..4].copy_from_slice(&it.tag.to_le_bytes());
            reply[4] = it.approvals;
            let replies = &mut self.replies[it.client as usize / OPTIONS.fronts.max(1)];
            match it.approvals {
                0 => replies.extend_from_slice(&reply),
                _ => replies.extend_from_slice(&reply[..VOTE_REPLY]),
            }
        }
        for (pipe, replies) in self.pipes.iter_mut().zip(&mut self.replies) {
            pipe.seal(&[replies]);
            replies.clear();
            pipe.flush();
        }
    }

    /// As a thread of its own, which wakes for the beat and for answers.
    pub fn run(
        mut self,
        batches: mpsc::SyncSender<Batch>,
        loop_bell: Bell,
        answers: mpsc::Receiver<Vec<Answer>>,
        bell: Bell,
    ) -> Totals {
        let (mut meter, mut beat) = (Meter::new(), 0);
        let mut room = 0;
        wake_on_time();
        while meter.goes_on(|totals| totals.count_clients(&self.pipes)) {
            if poll_until(&mut [readable(&bell.0)], (beat + 1) * OPTIONS.beat) != 0 {
                bell.silence()
            }
            meter.charge(Part::Wake);
            answers.try_iter().for_each(|it| self.answer(&it));
            meter.charge(Part::Answer);
            if now() / OPTIONS.beat > beat {
                beat = now() / OPTIONS.beat;
                let mut batch = Batch { requests: Vec::with_capacity(room), bodies: vec![] };
                self.read(&mut batch, &mut meter);
                self.check(&batch.requests, &mut meter);
                room = batch.requests.len() * 3 / 2;
                _ = batches.send(batch);
                loop_bell.ring();
                meter.charge(Part::Wake);
            }
        }
        meter.finish()
    }
}

fn parse(world: &World, client: u16, rest: &mut &[u8], bodies: &mut Vec<u8>) -> Request {
    let (tag, length) = (u32_at(rest, 0), u32_at(rest, 4) as usize);
    let whole = &rest[8..];
    *rest = whole;
    let committee = world.by_name[<&[u8; 8]>::try_from(field(rest)).unwrap()];
    let key = PublicKey::from_bytes(field(rest)).unwrap();
    let (id, body, message) = if length == 0 {
        let (id, epoch) = (Id::try_from(field(rest)).unwrap(), field(rest));
        *rest = &rest[4..];
        (id, None, message(Some(epoch), &id))
    } else {
        let from = bodies.len() as u32;
        bodies.extend_from_slice(&rest.split_off(..length).unwrap()[IMPLIED..]);
        let id = open_id(&whole[..whole.len() - rest.len()]);
        (id, Some(from..bodies.len() as u32), message(None, &id))
    };
    Request {
        client,
        tag,
        committee,
        id,
        key,
        signature: Signature::try_from(field(rest)).unwrap(),
        message,
        body,
    }
}
