//! Which approvals can be mined now. A transaction that cannot would hold up all the vault's later ones, and
//! nothing can recall it.

use crate::ethereum::{Block, Ethereum, Market, RECENT};
use crate::lane::NO_CHAIN;
use crate::sending::Books;
use anyhow::{Result, ensure};
use quorate_gate_api::{Cost, Offer, Owed};
use quorate_policy::{Address, Units};
use quorate_protocol::Id;
use std::collections::{BTreeMap, BTreeSet};

/// For each approval, its offer or why it has none. The account can pay all that have one.
pub type Offers = BTreeMap<Id, Result<Offer, String>>;

/// What an account can still spend, once the transactions that are on their way are mined.
struct Purse {
    address: Address,
    market: Market,
    nonce: u64,
    /// It has taken off every payment below this nonce.
    next_nonce: u64,
    left: BTreeMap<Option<Address>, Result<Units, String>>,
}

/// Earlier approvals get the funds first. The gate must sign no other offer until these are used or dropped.
pub async fn offers(ethereum: &Ethereum, books: &impl Books, approvals: Vec<Owed>) -> Offers {
    if books.chain() == NO_CHAIN {
        let why = "the Ethereum node has not answered yet";
        return approvals.iter().map(|it| (it.id, Err(why.into()))).collect();
    }
    let assets = approvals.iter().map(|it| it.cost.movement.token).chain([None]).collect();
    let mut purse = Purse::read(ethereum, books, &assets).await.map_err(|why| format!("{why:#}"));
    let offer = |Owed { id, cost, .. }| {
        let chain = cost.movement.chain;
        if chain != books.chain() {
            return (id, Err(format!("it is for chain {chain}, and this relay has another")));
        }
        let purse = purse.as_mut().map_err(|why| why.clone());
        (id, purse.and_then(|it| it.spend(cost).map_err(|why| why.to_string())))
    };
    approvals.into_iter().map(offer).collect()
}

impl Purse {
    async fn read(
        ethereum: &Ethereum,
        books: &impl Books,
        assets: &BTreeSet<Option<Address>>,
    ) -> Result<Self> {
        let (market, head) = (ethereum.market().await?, ethereum.head(RECENT).await?.block);
        let at = async |block| Self::at(ethereum, books.address(), market, assets, block).await;
        let mut purse = at(head).await;
        // Any block will do, since what has been signed since is taken off below.
        if !purse.as_ref().is_ok_and(|it| it.left.values().all(Result::is_ok))
            && let Some(earlier) = ethereum.earlier_head().filter(|it| *it != head)
        {
            purse = match (purse, at(earlier).await) {
                (Ok(new), Ok(old)) if old.known() > new.known() => Ok(old),
                (new, old) => new.or(old),
            };
        }
        let mut purse = purse?;
        while let page = books.payments(purse.next_nonce).await?
            && let Some(last) = page.last()
        {
            purse.next_nonce = last.nonce + 1;
            page.iter().for_each(|it| purse.take(it.cost));
        }
        Ok(purse)
    }

    /// An asset whose balance is refused holds up no other.
    async fn at(
        ethereum: &Ethereum,
        address: Address,
        market: Market,
        assets: &BTreeSet<Option<Address>>,
        block: Block,
    ) -> Result<Self> {
        let (nonce, mut left) = (ethereum.nonce(address, Some(block)).await?, BTreeMap::new());
        for &token in assets {
            let balance = ethereum.balance(address, token, Some(block)).await;
            left.insert(token, balance.map_err(|why| format!("{why:#}")));
        }
        Ok(Self { address, market, nonce, next_nonce: nonce, left })
    }

    fn known(&self) -> usize {
        self.left.values().flatten().count()
    }

    fn spend(&mut self, cost: Cost) -> Result<Offer> {
        let top = cost.top_price(self.market.data_fee);
        ensure!(
            top >= self.market.base.max(1),
            "gas costs more than the policy's `max_fee` allows"
        );
        for token in [None, cost.movement.token] {
            let left = self.left[&token].clone().map_err(anyhow::Error::msg)?;
            let asset = token.map_or("the chain's coin".into(), |it| format!("the token {it}"));
            let address = self.address;
            ensure!(takes(cost, token) <= left, "the account {address} has too little of {asset}");
        }
        self.take(cost);
        Ok(Offer {
            chain: cost.movement.chain,
            fees: self.market.bid(),
            nonce: self.nonce,
            next_nonce: self.next_nonce,
        })
    }

    fn take(&mut self, cost: Cost) {
        for (token, left) in &mut self.left {
            left.iter_mut().for_each(|it| *it = it.saturating_sub(takes(cost, *token)));
        }
    }
}

/// The most that a transfer takes of one asset.
fn takes(cost: Cost, token: Option<Address>) -> Units {
    let fee = if token.is_none() { cost.max_fee } else { 0 };
    fee + if cost.movement.token == token { cost.movement.units } else { 0 }
}
