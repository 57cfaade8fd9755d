//! Returns the answers to a [sheaf](quorate_protocol::sheaf), which is a batch of one shard's votes and small
//! opens. Its leader gives one *verdict* for each request (a *row*): the answer, or word that the row must come
//! again by itself. The node where the sheaf entered sends such rows again, so the client never sees the
//! difference.

use crate::frame::Call;
use crate::host::{Caller, Host, Origin, Pending};
use quorate_protocol::sheaf::{Judged, Verdict};
use quorate_protocol::{Answer, NodeId};

impl Host {
    /// What befalls a whole sheaf befalls each row.
    pub(crate) fn answer_each_row(&mut self, place: usize, answer: Answer, served_by: NodeId) {
        let sheaf = self.io.sheaves.remove(place);
        let verdicts = vec![answer.into(); sheaf.rows().len()];
        self.io.outbox.output.judged.push(Judged { sheaf, verdicts, served_by });
    }

    /// On the node where the sheaf entered, this also sends again the rows that must come by themselves.
    pub(crate) fn pass_on_verdicts(
        &mut self,
        caller: Caller,
        verdicts: Vec<Verdict>,
        served_by: NodeId,
    ) {
        let sheaf = match caller.origin {
            Origin::Peer { node, id } => {
                return self.call(node, id, Call::Verdicts(verdicts));
            }
            Origin::Sheaf(place) => self.io.sheaves.remove(place),
            Origin::Client(_) | Origin::Part { .. } => unreachable!("only a sheaf gets verdicts"),
        };
        for (nth, verdict) in verdicts.iter().enumerate() {
            if let Verdict::Again { in_doubt } = *verdict {
                let origin = Origin::Client(sheaf.tickets()[nth]);
                let mut alone = Pending::new(self.clock(), origin, sheaf.alone(nth));
                (alone.caller, alone.caller.origin) = (caller, origin);
                alone.caller.in_doubt |= in_doubt;
                self.io.returned.push(alone.into());
            }
        }
        self.io.outbox.output.judged.push(Judged { sheaf, verdicts, served_by });
    }
}
