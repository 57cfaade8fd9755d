//! The shipped gate and fleet behind the relay's [`Books`], with honest members and no faults. All that the relay
//! tells of a payment is held to the true chain.

use crate::chain::{Account, Provider, TokenKind};
use crate::fleet::*;
use crate::machine::Machine;
use anyhow::Result;
use quorate_gate_api::{self as api, Act, Bid, Offer, Owed, Payment, TransactionHash, Verdict};
use quorate_policy::{Address, Amount, Policy, Transfer};
use quorate_protocol::*;
use quorate_relay::Books;
use quorate_relay::status::State;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// What each account has at first, of the coin and of the token.
const FUNDS: [u128; 2] = [9_500 * MILLI; 2];

pub struct Office {
    fleet: Fleet,
    machine: Machine,
    pub provider: Provider,
    opened: usize,
    /// The last word of the relay's log on each vault's nonces.
    pub told: BTreeMap<(usize, u64), &'static str>,
    /// The alarms that no line of the log has explained yet.
    alarms: Vec<String>,
}

/// One vault's books.
#[derive(Clone)]
pub struct Desk {
    pub office: Rc<RefCell<Office>>,
    pub vault: usize,
}

impl Office {
    pub fn open(seed: u64, token: TokenKind) -> [Desk; 2] {
        let fleet = Fleet::new(seed);
        let machine = Machine::new(&fleet);
        let account = |vault| (address(&machine, vault), Account { nonce: 0, funds: FUNDS });
        let provider = Provider::new(seed, token, [0, 1].map(account).into());
        provider.chain().max_fee = 0;
        let (opened, told, alarms) = Default::default();
        let office = Rc::new(RefCell::new(Self { fleet, machine, provider, opened, told, alarms }));
        [0, 1].map(|vault| Desk { office: office.clone(), vault })
    }

    /// `max_fee` is in thousandths. With 10 and the usual gas, the highest price is 100 gwei.
    pub fn vote_in(&mut self, vault: usize, max_fee: u128, token_gas: u64) {
        let text = format!(
            r#"chain = {CHAIN}
            max_fee = "0.{max_fee:03} ETH"
            limits = [{{ amount = "900 ETH", per = "1h" }}, {{ amount = "900 USD", per = "1h" }}]
            assets.ETH = {{ decimals = 18 }}
            assets.USD = {{ token = "{TOKEN}", decimals = 18, gas = {token_gas} }}
            addresses.Acme = "{ACME}"
            tiers.small = {{ up_to = ["5 ETH", "5 USD"] }}"#
        );
        self.fleet.rotate(vault, |it| it.policy = Some(Policy::hash_of(&text)));
        let (name, known) = (self.fleet.name(vault), self.standing(vault).epoch);
        if let Some(page) = self.fleet.links(vault, known + 1).filter(|it| !it.links.is_empty()) {
            self.ask(api::Request::Links { vault: name, page });
        }
        self.ask(api::Request::Policy { vault: name, text });
        let mut chain = self.provider.chain();
        chain.max_fee = chain.max_fee.max(max_fee * MILLI);
    }

    /// Opens a transfer of so many thousandths, and has the gate approve it.
    pub fn approve(&mut self, vault: usize, amount: u128, symbol: &str) {
        let view = self.fleet.view(vault);
        let amount = Amount::from_units(amount, 3, symbol.parse().unwrap());
        self.opened += 1;
        let open = Open {
            committee: view.epoch.committee(),
            genesis: view.epoch.genesis(),
            opener: key(BACKEND).public_key(),
            terms: self.fleet.terms(&view, 3_600_000),
            payload: Payload(Transfer { amount, to: ACME }.payload().into()),
            reference: format!("w-{}", self.opened).parse().ok(),
            rule: "small".parse().ok(),
        };
        let id = open.id();
        self.fleet.ask(Request::Open(open.sign(key(BACKEND)).into())).unwrap();
        let verdicts = self.act(vault, vec![(id, None)], Vec::new());
        let [Verdict::Vote(vote)] = &verdicts[..] else { panic!("{verdicts:?}") };
        self.fleet.ask(Request::Vote((**vote).clone())).unwrap();
    }

    /// Has the gate sign an offer. Some block must show that the account can pay it after all before it.
    pub fn pay(&mut self, vault: usize, id: Id, offer: Offer) -> Payment {
        let verdicts = self.act(vault, vec![(id, Some(offer))], Vec::new());
        assert!(matches!(verdicts[..], [Verdict::Sealed(_)]), "{verdicts:?}");
        let (payments, address) = (self.payments(vault, 0), address(&self.machine, vault));
        let can_pay = |Account { nonce, funds }: Account| {
            let unmined = payments.iter().filter(|it| it.nonce >= nonce).map(|it| it.cost.movement);
            let of =
                |token| unmined.clone().filter(|it| it.token == token).map(|it| it.units).sum();
            // A fork may have taken tokens that an earlier offer saw, which does not hold up the coin.
            let is_coin = payments.last().unwrap().cost.movement.token.is_none();
            funds[0] >= of(None) && (is_coin || funds[1] >= of(Some(TOKEN)))
        };
        // In a block before them all, any refusals of the token are not known yet.
        let is_covered =
            self.provider.chain().blocks.iter().any(|it| can_pay(it.accounts[&address]));
        assert!(is_covered, "it offers what the account cannot pay");
        payments.last().unwrap().clone()
    }

    pub fn owed(&mut self, vault: usize) -> Vec<Owed> {
        self.standing(vault).owed
    }

    pub fn payments(&mut self, vault: usize, from: u64) -> Vec<Payment> {
        let request = api::Request::Payments { vault: self.fleet.name(vault), chain: CHAIN, from };
        let api::Reply::Payments(payments) = self.ask(request) else { panic!() };
        payments
    }

    /// Holds a final answer of the relay to the true chain.
    pub fn check(
        &self,
        vault: usize,
        payment: &Payment,
        state: State,
        hash: Option<TransactionHash>,
    ) {
        let mut chain = self.provider.chain();
        let receipt = chain.final_receipt(address(&self.machine, vault), payment.nonce);
        let receipt = receipt.unwrap_or_else(|| panic!("it says {state:?} of what is not final"));
        assert!(hash.is_none_or(|it| it.0 == receipt.transaction.hash), "it names the wrong hash");
        let is_odd = receipt.transaction.is_token
            && matches!(chain.token, TokenKind::Greedy | TokenKind::Forwarded);
        let (is_right, case) = match state {
            State::Paid => (receipt.arrived == payment.cost.movement.units, "paid"),
            State::Failed => (receipt.arrived == 0, "failed"),
            _ if hash.is_some() => (is_odd && receipt.arrived > 0, "an odd token was unknown"),
            _ => (chain.lacks_receipts, "a lost receipt was unknown"),
        };
        assert!(is_right, "it says {state:?}, and {} arrived", receipt.arrived);
        chain.cases.insert(case);
    }

    pub fn close(&self) -> BTreeSet<&'static str> {
        assert_eq!(self.alarms, [""; 0]);
        self.provider.chain().cases.clone()
    }

    fn ask(&mut self, request: api::Request) -> api::Reply {
        self.machine.call(&self.fleet, request).unwrap().unwrap()
    }

    fn standing(&mut self, vault: usize) -> api::Standing {
        let request = api::Request::Standing { vault: self.fleet.name(vault), chain: CHAIN };
        let api::Reply::Standing(standing) = self.ask(request) else { panic!() };
        standing
    }

    pub fn act(
        &mut self,
        vault: usize,
        decisions: Vec<(Id, Option<Offer>)>,
        raises: Vec<(Reference, Bid)>,
    ) -> Vec<Verdict> {
        let ids = decisions.iter().map(|it| it.0).collect();
        let shown = |(id, offer)| (self.fleet.certificate(vault, id).unwrap(), offer);
        let (decisions, vault) =
            (decisions.into_iter().map(shown).collect(), self.fleet.name(vault));
        let api::Reply::Challenge(nonce) = self.ask(api::Request::Challenge) else { panic!() };
        let request = Request::Attest { nonce, committees: vec![vault], decisions: ids };
        let Some(Reply::Attestation(attestation)) = self.fleet.ask(request) else { panic!() };
        let act = Act { vault, attestation: *attestation, decisions, raises };
        let api::Reply::Verdicts(verdicts) = self.ask(api::Request::Act(act.into())) else {
            panic!()
        };
        verdicts
    }
}

fn address(machine: &Machine, vault: usize) -> Address {
    quorate_gate::address_of(&machine.token.0.keys[vault].0.public)
}

impl Books for Desk {
    fn address(&self) -> Address {
        address(&self.office.borrow().machine, self.vault)
    }

    fn chain(&self) -> u64 {
        CHAIN
    }

    async fn next_nonce(&self) -> Result<Option<u64>> {
        Ok(self.office.borrow_mut().standing(self.vault).next_nonce)
    }

    async fn payments(&self, from: u64) -> Result<Vec<Payment>> {
        Ok(self.office.borrow_mut().payments(self.vault, from))
    }

    async fn raise(&self, bids: Vec<(Reference, Bid)>) -> Result<Vec<Verdict>> {
        Ok(self.office.borrow_mut().act(self.vault, Vec::new(), bids))
    }

    fn tell(
        &self,
        payment: &Payment,
        action: &'static str,
        transaction: Option<TransactionHash>,
        _: Option<String>,
    ) {
        let office = &mut *self.office.borrow_mut();
        let state = match action {
            "paid" => State::Paid,
            "failed" => State::Failed,
            "unknown" => State::Unknown,
            _ => {
                let fees = payment.newest().fees;
                let is_last = action == "raised" && fees.tip == fees.most;
                return office.provider.chain().cases.extend(is_last.then_some("the last step"));
            }
        };
        office.check(self.vault, payment, state, transaction);
        let alarms = std::mem::take(&mut office.alarms);
        assert_eq!(alarms.len(), usize::from(state != State::Paid), "{action} after {alarms:?}");
        let before = office.told.insert((self.vault, payment.nonce), action);
        assert_eq!(before, None, "it tells of one payment twice");
    }

    fn alarm(&self, text: &str) {
        self.office.borrow_mut().alarms.push(text.into());
    }
}
