//! The few calls of Ethereum's JSON-RPC that the relay needs.

use anyhow::{Context, Result, bail};
use quorate_gate_api::{Fees, TransactionHash};
use quorate_policy::{Address, Movement, Units};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(10);
/// The selector of `balanceOf(address)`.
const BALANCE_OF: &str = "0x70a08231";
/// The topic of the event `Transfer(address,address,uint256)`.
const TRANSFER: &str = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

/// A connection to an Ethereum node.
pub struct Ethereum {
    url: reqwest::Url,
    http: reqwest::Client,
}

/// The prices of gas now.
#[derive(Debug, Clone, Copy)]
pub struct Market {
    /// What the newest block burnt for each unit.
    pub base: Units,
    /// The tip that the node suggests.
    pub tip: Units,
}

impl Market {
    /// Prices that stay good while the base fee doubles.
    pub fn fees(self) -> Fees {
        Fees { most: self.base.saturating_mul(2).saturating_add(self.tip), tip: self.tip }
    }
}

/// What became of a transaction that is in a block.
#[derive(Debug, Clone, Copy)]
pub struct Receipt {
    /// The block's number.
    pub block: u64,
    /// Whether it moved the asset. If not, it has only spent its fee and its nonce.
    pub has_paid: bool,
}

impl Ethereum {
    /// Connects when it is first used.
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self {
            url: crate::http_url(url).context("the Ethereum node's address")?,
            http: crate::http_client(PATIENCE)?,
        })
    }

    /// Makes any call, and returns its result.
    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        #[derive(Deserialize)]
        struct Response {
            #[serde(default)]
            result: Value,
            error: Option<Value>,
        }
        let body = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let request = self.http.post(self.url.clone()).header("content-type", "application/json");
        let bytes = async {
            request.body(body.to_string()).send().await?.error_for_status()?.bytes().await
        };
        let bytes = bytes
            .await
            .map_err(reqwest::Error::without_url)
            .context("the Ethereum node does not answer")?;
        match serde_json::from_slice(&bytes).context("the Ethereum node's answer is malformed")? {
            Response { error: Some(error), .. } => {
                bail!("the Ethereum node refuses {method}: {}", error["message"])
            }
            Response { result, .. } => Ok(result),
        }
    }

    /// The id of the node's chain.
    pub async fn chain(&self) -> Result<u64> {
        small(&self.call("eth_chainId", json!([])).await?)
    }

    /// The prices of gas now.
    pub async fn market(&self) -> Result<Market> {
        let block = self.call("eth_getBlockByNumber", json!(["latest", false])).await?;
        let base =
            number(&block["baseFeePerGas"]).context("the chain must have the fees of EIP-1559")?;
        Ok(Market { base, tip: number(&self.call("eth_maxPriorityFeePerGas", json!([])).await?)? })
    }

    /// The newest block that counts as final: that with so many `confirmations`, or else the finalized one.
    pub async fn final_block(&self, confirmations: Option<u64>) -> Result<u64> {
        Ok(match confirmations {
            Some(count) => {
                (small(&self.call("eth_blockNumber", json!([])).await?)? + 1).saturating_sub(count)
            }
            None => small(
                &self.call("eth_getBlockByNumber", json!(["finalized", false])).await?["number"],
            )?,
        })
    }

    /// How many transactions an account had sent by a block, or by the newest.
    pub async fn nonce(&self, account: Address, block: Option<u64>) -> Result<u64> {
        let block = block.map_or("latest".into(), |number| format!("{number:#x}"));
        small(&self.call("eth_getTransactionCount", json!([account, block])).await?)
    }

    /// What an account holds of a token, or of the coin. Any more than `Units` can count is given as its most.
    pub async fn balance(&self, account: Address, token: Option<Address>) -> Result<Units> {
        number(&match token {
            None => self.call("eth_getBalance", json!([account, "latest"])).await?,
            Some(token) => {
                let data = format!("{BALANCE_OF}{:0>64}", hex::encode(account.0));
                self.call("eth_call", json!([{"to": token, "data": data}, "latest"])).await?
            }
        })
    }

    /// Hands a transaction to the node, unless it has that one already.
    pub async fn send(&self, raw: &[u8], hash: TransactionHash) -> Result<()> {
        let sent =
            self.call("eth_sendRawTransaction", json!([format!("0x{}", hex::encode(raw))])).await;
        // Each make of node has its own words for a transaction that it knows.
        if sent.is_err() && !self.call("eth_getTransactionByHash", json!([hash])).await?.is_null() {
            return Ok(());
        }
        sent.map(drop)
    }

    /// Nothing if the transaction is in no block that the node has an index of.
    pub async fn receipt(
        &self,
        hash: TransactionHash,
        movement: Movement,
    ) -> Result<Option<Receipt>> {
        let receipt = self.call("eth_getTransactionReceipt", json!([hash])).await?;
        if receipt["blockNumber"].is_null() {
            return Ok(None);
        }
        // Some tokens return `false` for a transfer that they do not make, and only the event tells.
        let has_event = |token: Address| {
            let is = |value: &Value, text: &str| {
                value.as_str().is_some_and(|it| it.eq_ignore_ascii_case(text))
            };
            let recipient = format!("0x{:0>64}", hex::encode(movement.to.0));
            receipt["logs"].as_array().into_iter().flatten().any(|log| {
                is(&log["address"], &token.to_string())
                    && is(&log["topics"][0], TRANSFER)
                    && is(&log["topics"][2], &recipient)
            })
        };
        let has_paid = small(&receipt["status"])? == 1 && movement.token.is_none_or(has_event);
        Ok(Some(Receipt { block: small(&receipt["blockNumber"])?, has_paid }))
    }
}

fn number(value: &Value) -> Result<Units> {
    let digits = value.as_str().and_then(|it| it.strip_prefix("0x"));
    let digits =
        digits.filter(|it| !it.is_empty() && it.bytes().all(|digit| digit.is_ascii_hexdigit()));
    let digits = digits.context("the Ethereum node gave no number where one was due")?;
    Ok(Units::from_str_radix(digits, 16).unwrap_or(Units::MAX))
}

fn small(value: &Value) -> Result<u64> {
    let fits = u64::try_from(number(value)?).ok().filter(|it| *it < 1 << 53);
    fits.context("the Ethereum node gave a number that is out of range")
}
